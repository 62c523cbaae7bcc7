package flowcache

import (
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/accounting"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A bit that the cache ignored would give one flow the verdict of another.
func TestEveryBitOfKeySelectsAnotherEntry(t *testing.T) {
	ipv4, ipv6 := packet.MapIPv4([4]byte{}), packet.Address{}
	for _, tuple := range []packet.Tuple{{SourceIP: ipv4, DestinationIP: ipv4}, {SourceIP: ipv6, DestinationIP: ipv6}} {
		requireDistinctEntries(t, Key{Tuple: tuple}, "ICMPType", "ICMPCode")
		tuple.Protocol = packet.ProtocolICMP
		requireDistinctEntries(t, Key{Tuple: tuple}, "DestinationPort") // It equals SourcePort.
	}
}

// requireDistinctEntries skips the fields that the protocol of base does not have.
func requireDistinctEntries(t *testing.T, base Key, absentFields ...string) {
	table, cache, key := flowtable.NewTable(1), New(1024, accounting.NewMeter()), base
	defer cache.Close()
	cache.Lookup(table, &key)
	requireDistinct := func() {
		for _, expected := range []bool{false, true} {
			_, isHit := cache.Lookup(table, &key)
			require.Equal(t, expected, isHit, "%+v", key)
		}
		key = base
	}
	var visit func(reflect.Value)
	visit = func(value reflect.Value) {
		switch value.Kind() {
		case reflect.Struct:
			for description, field := range value.Fields() {
				if !slices.Contains(absentFields, description.Name) {
					visit(field)
				}
			}
		case reflect.Array:
			for _, element := range value.Seq2() {
				visit(element)
			}
		case reflect.Bool:
			value.SetBool(true)
			requireDistinct()
		default:
			for bit := range value.Type().Bits() {
				value.SetUint(value.Uint() ^ 1<<bit)
				requireDistinct()
			}
		}
	}
	visit(reflect.ValueOf(&key).Elem())
}
