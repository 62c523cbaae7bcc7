package testbed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/process"
)

const (
	// UplinkDevice connects a gateway to the router, and the router to the client.
	UplinkDevice = "uplink"
	// ClientIP is the address of Outside.Client.
	ClientIP = "198.51.100.2"

	gatewayConfiguration = `router id 100.64.%[1]d.2;
include %[2]q;
protocol bgp router_1 from fabric_uplink { local as 65001; neighbor 100.64.%[1]d.1 as 65000; }
`
	routerConfiguration = `router id 198.51.100.1;
protocol device {}
protocol kernel { merge paths; ipv4 { export where source = RTS_BGP; }; }
protocol static { ipv4; route 0.0.0.0/0 unreachable; }
protocol bfd { interface "*" { interval 200 ms; multiplier 4; }; }
template bgp fabric_gateway { local as 65000; bfd on; error wait time 1, 5; ipv4 { import all; export where source = RTS_STATIC; }; }
`
)

// Outside is a router with one link to each gateway, and a client behind it.
type Outside struct {
	Router, Client *Namespace
	Gateways       []*Gateway
	// Bridge is the underlay. Its ports, like the router's, have the names of the hosts and gateways.
	Bridge  *Namespace
	testbed *Testbed
}

// A Gateway is a host with an uplink.
type Gateway struct {
	*Host
	// Switch is set by Fabric.StartGateway.
	Switch *process.Process
}

// NewWithOutside is New with a bridge as the underlay, which gatewayCount gateways share with the hosts.
func NewWithOutside(directory string, gatewayCount int) (*Testbed, *Outside, error) {
	b := newTestbed(directory)
	o := &Outside{testbed: b}
	if err := o.createNamespaces(gatewayCount); err != nil {
		return nil, nil, errors.Join(err, b.Close())
	}
	return b, o, nil
}

func (o *Outside) createNamespaces(gatewayCount int) (err error) {
	b := o.testbed
	for _, namespace := range []**Namespace{&o.Bridge, &o.Router, &o.Client} {
		if *namespace, err = b.AddNamespace(); err != nil {
			return err
		}
	}
	err = errors.Join(o.Bridge.RunScript("ip link add %s up type bridge", UnderlayDevice),
		o.Router.RunScript("echo 1 | tee /proc/sys/net/ipv4/ip_forward /proc/sys/net/ipv4/fib_multipath_hash_policy"),
		o.connectToRouter(o.Client, "client", "198.51.100"), o.Client.RunScript("ip route add default via 198.51.100.1"))
	for index := 0; err == nil && index < len(b.Hosts); index++ {
		b.Hosts[index], err = o.addHost(fmt.Sprintf("host-%d", index), 1+index)
	}
	for index := 0; err == nil && index < gatewayCount; index++ {
		gateway := new(Gateway)
		if gateway.Host, err = o.addHost(fmt.Sprintf("gateway-%d", index), 11+index); err == nil {
			o.Gateways = append(o.Gateways, gateway)
			err = errors.Join(o.connectToRouter(gateway.Namespace, gateway.Name, fmt.Sprintf("100.64.%d", index)),
				gateway.RunScript("echo 1 >/proc/sys/net/ipv4/ip_forward"))
		}
	}
	return err
}

func (o *Outside) addHost(name string, number int) (*Host, error) {
	host, err := o.testbed.addHost(name, number)
	if err != nil {
		return nil, err
	}
	err = o.Bridge.RunScript("ip link add %s master %s up type veth peer name %[2]s netns %s", name, UnderlayDevice, host.GetPath())
	return host, errors.Join(err, host.activateUnderlay())
}

// connectToRouter gives the router the address 1 of a /24, and peer the address 2.
func (o *Outside) connectToRouter(peer *Namespace, name, subnet string) error {
	return errors.Join(
		o.Router.RunScript("ip link add %s up type veth peer name %s netns %s; ip address add %s.1/24 dev %[1]s", name, UplinkDevice, peer.GetPath(), subnet),
		peer.RunScript("ip address add %s.2/24 dev %s; ip link set %[2]s up", subnet, UplinkDevice))
}

// StartBIRD runs BGP with BFD between the router and each gateway. packagedPath is the configuration that the package ships.
func (o *Outside) StartBIRD(packagedPath string) (err error) {
	var sessions strings.Builder
	for index, gateway := range o.Gateways {
		fmt.Fprintf(&sessions, "protocol bgp from fabric_gateway { neighbor 100.64.%d.2 as 65001; }\n", index)
		err = errors.Join(err, o.startBIRD(gateway.Namespace, gateway.Name+"-bird", fmt.Sprintf(gatewayConfiguration, index, packagedPath)))
	}
	return errors.Join(err, o.startBIRD(o.Router, "router-bird", routerConfiguration+sessions.String()))
}

func (o *Outside) startBIRD(namespace *Namespace, name, configuration string) error {
	path := filepath.Join(o.testbed.Directory, name)
	if err := os.WriteFile(path+".conf", []byte("log stderr all;\n"+configuration), 0o600); err != nil {
		return err
	}
	if _, err := namespace.Run("bird", "-p", "-c", path+".conf"); err != nil {
		return err
	}
	// The path of a socket has at most 107 bytes.
	_, err := o.testbed.StartProcess(namespace, name, "env", "--chdir", o.testbed.Directory, "bird", "-f", "-c", path+".conf", "-s", name+".socket")
	return err
}

// WaitForRoutes waits until the router has pool through exactly gateways, and each of them has its default route.
func (o *Outside) WaitForRoutes(ctx context.Context, pool string, gateways ...*Gateway) error {
	return Retry(ctx, func() error {
		routes, err := o.Router.Run("ip", "route", "show", pool)
		if strings.Count(routes, " via ") != len(gateways) {
			return errors.Join(err, fmt.Errorf("the router has %q for %s, expected %d next hops", routes, pool, len(gateways)))
		}
		for _, gateway := range gateways {
			err = errors.Join(err, gateway.RunScript("ip route show default | grep via; echo %q | grep %s", routes, gateway.Name))
		}
		return err
	})
}

// AddGateway enrolls gateway, gives it its role and calls StartGateway.
func (f *Fabric) AddGateway(ctx context.Context, gateway *Gateway, prefix []string, arguments ...string) error {
	if err := f.EnrollHost(ctx, gateway.Host); err != nil {
		return err
	}
	if err := f.StartGateway(gateway, prefix, arguments...); err != nil {
		return err
	}
	// The controller refuses the role until it has seen the switch.
	return Retry(ctx, func() error {
		return f.Enforce(ctx, client.Operation{Type: client.OperationHostUpdate, Name: gateway.Name, Gateway: new(true)})
	})
}

// StartGateway starts the switch of an enrolled gateway. prefix precedes its command line.
func (f *Fabric) StartGateway(gateway *Gateway, prefix []string, arguments ...string) (err error) {
	gateway.Switch, err = f.startSwitch(gateway.Host, prefix, arguments)
	return err
}
