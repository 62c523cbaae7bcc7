// Package domainxml writes and reads the parts of a libvirt domain that attach it to ports. fabricctl writes them, and the hook reads them.
package domainxml

import (
	"cmp"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"

	"norvale.example/fabric/internal/vswitch/services/guestdata"
	"norvale.example/fabric/internal/wire/flowtable"
)

// Namespace identifies the fabric's element in a domain's metadata. It holds the format version.
const Namespace = "urn:fabric:guest:1"

// A Guest is that element.
type Guest struct {
	Ports      []Port
	Hostname   string
	PublicKeys []string
	UserData   []byte
}

// A Port is identified by its id too, because names are reused.
type Port struct {
	Tenant string `xml:"tenant,attr" json:"tenant"`
	Name   string `xml:"name,attr" json:"name"`
	ID     uint64 `xml:"id,attr" json:"id"`
	MAC    string `xml:"-" json:"-"` // Parse leaves it empty.
}

func (p Port) String() string { return p.Tenant + "/" + p.Name }

// A Domain is a virtual machine. Its Guest is empty if the fabric does not manage it.
type Domain struct {
	Name, UUID string
	Guest
}

type domainElement struct {
	XMLName  xml.Name `xml:"domain"`
	Name     string   `xml:"name"`
	UUID     string   `xml:"uuid"`
	Metadata struct {
		Guest guestElement `xml:"urn:fabric:guest:1 guest"`
	} `xml:"metadata"`
	Sources []struct {
		Device string `xml:"dev,attr"`
	} `xml:"devices>interface>source"`
}

type guestElement struct {
	Ports      []Port   `xml:"port"`
	Hostname   string   `xml:"hostname"`
	PublicKeys []string `xml:"ssh-key"`
	UserData   struct {
		Encoding string     `xml:"encoding,attr"`
		Text     string     `xml:",chardata"`
		Children []xml.Name `xml:",any"`
	} `xml:"user-data"`
	Unknown []xml.Name `xml:",any"`
}

// Parse reads the XML of a domain. If only the fabric's element is invalid, it returns the name and UUID beside the error.
func Parse(input io.Reader) (Domain, error) {
	var element domainElement
	err := xml.NewDecoder(input).Decode(&element)
	domain := Domain{Name: element.Name, UUID: element.UUID}
	if err == nil {
		domain.Guest, err = element.parseGuest()
	}
	if err != nil {
		return Domain{Name: domain.Name, UUID: domain.UUID}, fmt.Errorf("parse the XML of domain %q: %w", domain.Name, err)
	}
	return domain, nil
}

func (d *domainElement) parseGuest() (guest Guest, err error) {
	element := &d.Metadata.Guest
	if len(element.Unknown) > 0 {
		return guest, fmt.Errorf("unknown element <%s> in %s, expected port, hostname, ssh-key or user-data", element.Unknown[0].Local, Namespace)
	}
	guest = Guest{Ports: element.Ports, Hostname: strings.TrimSpace(element.Hostname)}
	if guest.PublicKeys, err = guestdata.ParsePublicKeys([]byte(strings.Join(element.PublicKeys, "\n"))); err != nil {
		return guest, fmt.Errorf("<ssh-key>: %w", err)
	}
	switch userData := element.UserData; {
	case len(userData.Children) > 0:
		err = fmt.Errorf("<user-data> contains the element <%s>, expected text or CDATA", userData.Children[0].Local)
	case userData.Encoding == "base64":
		if guest.UserData, err = base64.StdEncoding.DecodeString(strings.Join(strings.Fields(userData.Text), "")); err != nil {
			err = fmt.Errorf("<user-data>: %w", err)
		}
	case userData.Encoding != "":
		err = fmt.Errorf("<user-data> has encoding=%q, expected base64 or no attribute", userData.Encoding)
	default:
		guest.UserData = []byte(removeIndentation(userData.Text))
	}
	if len(guest.Ports) == 0 && (guest.Hostname != "" || len(guest.PublicKeys)+len(guest.UserData) > 0) {
		err = errors.New("the element in " + Namespace + " has no <port>")
	}
	for _, port := range guest.Ports {
		err = cmp.Or(err, d.checkPort(port))
	}
	return guest, err
}

func (d *domainElement) checkPort(port Port) error {
	if port.Tenant == "" || port.Name == "" || port.ID == 0 {
		return fmt.Errorf("<port> has tenant=%q name=%q id=%d, expected all three", port.Tenant, port.Name, port.ID)
	}
	device := flowtable.FormatDeviceName(port.ID)
	for _, source := range d.Sources {
		if source.Device == device {
			return nil
		}
	}
	return fmt.Errorf("no interface has the device %s of port %s: add the interface, or remove the <port> from the metadata", device, port)
}

// removeIndentation undoes the layout of text that starts on the line after its tag: cloud-init needs its header in the first bytes.
func removeIndentation(text string) string {
	content := strings.TrimLeft(text, " \t\n")
	margin := text[:len(text)-len(content)]
	index := strings.LastIndex(margin, "\n")
	if index < 0 {
		return text
	}
	return strings.TrimRight(strings.ReplaceAll(content, margin[index:], "\n"), " \t")
}
