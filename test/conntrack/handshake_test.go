package conntrack_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"
)

// compareScripts sends each script on a flow of its own. A script has segments of the form "SENDER FLAGS SEQUENCE ACKNOWLEDGMENT;".
// The flag K adds two options, which permit SACK and selectively acknowledge data that was never sent.
func compareScripts(t *testing.T, linux firewall, scripts ...string) {
	fabric := startSwitch(t)
	for index, script := range scripts {
		f := flow{layers.IPProtocolTCP, [...]uint16{uint16(40000 + index), 80}}
		for text := range strings.SplitSeq(strings.TrimSuffix(script, ";"), ";") {
			var sender int
			var flags string
			header := layers.TCP{Window: 8000}
			_, err := fmt.Sscan(text, &sender, &flags, &header.Seq, &header.Ack)
			require.NoError(t, err)
			if strings.Contains(flags, "K") {
				header.Options = []layers.TCPOption{
					{OptionType: layers.TCPOptionKindSACKPermitted},
					{OptionType: layers.TCPOptionKindSACK, OptionData: []byte{0, 0, 0, 0, 1, 0, 0, 0}},
				}
			}
			next := f.buildSegment(sender, flags, header, 0)
			require.Equal(t, runStep(linux, f, next), runStep(fabric, f, next), "segment %q of %q", text, script)
		}
	}
}

// About one random flow in 5,000 depends on these cases.
func TestResetsOfHandshakesEqualLinux(t *testing.T) {
	linux := startLinux(t)
	if !linux.ignoresInexactResets {
		t.Skip("SKIPPED the comparison of resets in syn_recv: this kernel accepts any in the window")
	}
	var scripts []string
	for _, handshake := range []string{
		"0 S 1000 0; 1 SA 5000 900;",
		"0 S 1000 0; 1 SA 5000 1001; 0 S 1100 0;",
		"0 S 1000 0; 1 SA 5000 1001; 0 SA 1000 5000;",
		"0 S 1000 0; 1 SA 5000 1001; 1 A 5001 1001;",
		"0 S 1000 0; 1 S 5000 0; 0 SA 1000 5001;",
	} {
		for _, reset := range []string{"R 5000", "R 5001", "R 5002", "RA 5000", "RA 5001", "RA 5002"} {
			for _, acknowledgment := range []int{0, 900, 1001, 1101, 5001} {
				scripts = append(scripts, fmt.Sprintf("%s 1 %s %d;", handshake, reset, acknowledgment))
			}
		}
	}
	compareScripts(t, linux, scripts...)
}

// The invalid SYN-ACK answers an ignored SYN, so both firewalls forget the FINs although the state stays.
func TestSYNInTimeWaitAfterInvalidSYNACKEqualsLinux(t *testing.T) {
	compareScripts(t, startLinux(t), `0 S 1000 0; 1 SA 5000 1001; 0 A 1001 5001; 0 FA 1001 5001; 1 FA 5001 1002;
		0 SK 2000 0; 1 SAK 6000 2001; 0 A 2001 6001; 0 S 3000 0; 1 SA 7000 3001; 0 A 3001 7001;`)
}
