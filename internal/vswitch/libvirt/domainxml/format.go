package domainxml

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/beevik/etree"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"norvale.example/fabric/internal/wire/flowtable"
)

// productName makes cloud-init use the OpenStack metadata layout.
const productName = "OpenStack Nova"

// FormatElements returns the children of <domain> that a guest needs.
func (g Guest) FormatElements() (string, error) {
	domain, document := etree.NewElement("domain"), etree.NewDocument()
	g.addElements(domain)
	for _, child := range domain.ChildElements() {
		document.AddChild(child)
	}
	return formatDocument(document)
}

// MergeInto returns the XML of a domain with the elements of FormatElements. It replaces an earlier result of its own, and keeps the rest.
func (g Guest) MergeInto(domainXML []byte) (string, error) {
	document := etree.NewDocument()
	if _, err := document.ReadFrom(transform.NewReader(bytes.NewReader(domainXML), unicode.BOMOverride(transform.Nop))); err != nil {
		return "", fmt.Errorf("parse the domain's XML: %w", err)
	}
	domain := document.SelectElement("domain")
	if domain == nil {
		return "", errors.New("the XML has no root element <domain>")
	}
	g.removeFormerElements(domain)
	g.addElements(domain)
	return formatDocument(document)
}

func formatDocument(document *etree.Document) (string, error) {
	document.WriteSettings.CanonicalText = true // It escapes carriage returns, and no quotes.
	document.IndentWithSettings(&etree.IndentSettings{Spaces: 2, PreserveLeafWhitespace: true})
	return document.WriteToString()
}

func formatInterfacePath(portID uint64) string {
	return fmt.Sprintf("devices/interface/source[@dev='%s']/..", flowtable.FormatDeviceName(portID))
}

// removeFormerElements keeps the interfaces of the ports that g has too, which may have a PCI address or tuning.
func (g Guest) removeFormerElements(domain *etree.Element) {
	keptIDs := map[uint64]bool{}
	for _, port := range g.Ports {
		keptIDs[port.ID] = true
	}
	for _, guest := range domain.FindElements("metadata/guest[namespace-uri()='" + Namespace + "']") {
		for _, port := range guest.SelectElements("port") {
			id, _ := strconv.ParseUint(port.SelectAttrValue("id", ""), 10, 64) // No interface has the device of id 0.
			if former := domain.FindElement(formatInterfacePath(id)); former != nil && !keptIDs[id] {
				former.Parent().RemoveChild(former)
			}
		}
		guest.Parent().RemoveChild(guest)
	}
}

// ensureChild returns the child with tag and, if key is set, with that attribute. It creates a missing one.
func ensureChild(parent *etree.Element, tag, key, value string) *etree.Element {
	for _, child := range parent.SelectElements(tag) {
		if child.SelectAttrValue(key, "") == value {
			return child
		}
	}
	child := parent.CreateElement(tag)
	if key != "" {
		child.CreateAttr(key, value)
	}
	return child
}

func (g Guest) addElements(domain *etree.Element) {
	g.addMetadata(ensureChild(domain, "metadata", "", "").CreateElement("fabric:guest"))
	system := ensureChild(ensureChild(domain, "sysinfo", "type", "smbios"), "system", "", "")
	ensureChild(system, "entry", "name", "product").SetText(productName)
	ensureChild(ensureChild(domain, "os", "", ""), "smbios", "", "").CreateAttr("mode", "sysinfo")
	devices := ensureChild(domain, "devices", "", "")
	for _, port := range g.Ports {
		element := domain.FindElement(formatInterfacePath(port.ID))
		if element == nil {
			element = devices.CreateElement("interface")
			element.CreateAttr("type", "direct")
			ensureChild(element, "source", "dev", flowtable.FormatDeviceName(port.ID)).CreateAttr("mode", "private")
			ensureChild(element, "model", "type", "virtio")
		}
		ensureChild(element, "mac", "", "").CreateAttr("address", port.MAC)
	}
}

func (g Guest) addMetadata(guest *etree.Element) {
	guest.CreateAttr("xmlns:fabric", Namespace)
	for _, port := range g.Ports {
		element := guest.CreateElement("fabric:port")
		element.CreateAttr("tenant", port.Tenant)
		element.CreateAttr("name", port.Name)
		element.CreateAttr("id", strconv.FormatUint(port.ID, 10))
	}
	if g.Hostname != "" {
		guest.CreateElement("fabric:hostname").SetText(g.Hostname)
	}
	for _, key := range g.PublicKeys {
		guest.CreateElement("fabric:ssh-key").SetText(key)
	}
	if text := string(g.UserData); text != "" {
		element := guest.CreateElement("fabric:user-data")
		if !isPlainText(text) {
			element.CreateAttr("encoding", "base64")
			text = base64.StdEncoding.EncodeToString(g.UserData)
		}
		element.SetText(text)
	}
}

// isPlainText reports whether libvirt and Parse preserve every byte of text. Invalid UTF-8 decodes to an unprintable rune.
func isPlainText(text string) bool {
	isUnsafe := func(r rune) bool { return r == '\uFFFD' || !strconv.IsPrint(r) && r != '\n' && r != '\t' }
	return !strings.ContainsFunc(text, isUnsafe) && strings.TrimLeft(text, " \t\n") == text
}
