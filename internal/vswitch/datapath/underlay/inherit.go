package underlay

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
)

// DescriptorName names the first receive socket in systemd's descriptor store.
const DescriptorName = "tunnel"

var errForeignSocket = errors.New("workers cannot share the port of another user's socket")

// BindTunnelAddress passes use a socket that is bound to address, which no device needs to have yet, and then closes it.
func BindTunnelAddress(address netip.AddrPort, use func(fd int) error) error {
	sockets, err := netio.ListenOptions{AllowsAbsentAddress: true}.Listen(address, 1)
	if err != nil {
		return err
	}
	return errors.Join(use(sockets[0].FD()), sockets[0].Close())
}

// openReceiveSockets prefers the socket that systemd or the holder has kept open, and passes the first socket to both.
func (u *Underlay) openReceiveSockets() (err error) {
	u.dialHolder()
	stored := u.inheritStoredSocket()
	options := netio.ListenOptions{AllowsAbsentAddress: u.config.HasGuests, ReportsDevice: u.config.HasGuests, Inherited: stored}
	if stored == nil {
		options.Inherited = u.getHeldSocket()
	}
	u.ReceiveSockets, err = options.Listen(u.config.Address, u.config.WorkerCount)
	if err != nil {
		return err
	}
	if u.holder != nil {
		if err := u.holder.PutDescriptor(u.ReceiveSockets[0].FD()); err != nil {
			u.config.Logger.Warn("another user can bind the tunnel port while the switch is stopped", "error", err)
		}
	}
	if u.config.HolderPath != "" {
		u.stopHolderUpdates = daemon.KeepDescriptorHeld(u.holder, u.config.HolderPath, u.ReceiveSockets[0].FD())
	}
	if stored == nil {
		if err := daemon.StoreDescriptor(DescriptorName, u.ReceiveSockets[0].FD()); err != nil {
			u.config.Logger.Warn("another user can bind the tunnel port during a restart", "error", err)
		}
	}
	return nil
}

func (u *Underlay) dialHolder() {
	if u.config.HolderPath == "" {
		return
	}
	var err error
	if u.holder, err = daemon.DialHolder(u.config.HolderPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		u.config.Logger.Warn("cannot connect to the holder of the tunnel port", "error", err)
	}
}

// getHeldSocket returns the holder's socket if it is bound to the tunnel address, or nil.
func (u *Underlay) getHeldSocket() (socket *netio.Socket) {
	if u.holder == nil {
		return nil
	}
	file, err := u.holder.GetDescriptor()
	if file != nil {
		socket, err = u.inheritSocket(file)
	}
	if errors.Is(err, errForeignSocket) {
		err = errors.Join(err, u.holder.ReleaseDescriptor())
	}
	if err != nil {
		u.config.Logger.Warn("not using the held tunnel socket", "error", err)
	}
	return socket
}

// inheritStoredSocket returns the socket with which systemd has kept the tunnel address from other users, or nil.
func (u *Underlay) inheritStoredSocket() *netio.Socket {
	if u.config.StoredSocket == nil {
		return nil
	}
	socket, err := u.inheritSocket(u.config.StoredSocket)
	if err != nil {
		u.config.Logger.Info("releasing the stored tunnel socket", "error", errors.Join(err, daemon.RemoveStoredDescriptor(DescriptorName)))
	}
	return socket
}

// inheritSocket is netio.InheritSocket for a socket that all workers can use.
func (u *Underlay) inheritSocket(file *os.File) (*netio.Socket, error) {
	socket, err := netio.InheritSocket(file, u.config.Address)
	var status unix.Stat_t
	if err == nil && u.config.WorkerCount > 1 && unix.Fstat(socket.FD(), &status) == nil && int(status.Uid) != os.Geteuid() {
		return nil, errors.Join(fmt.Errorf("%w: uid=%d", errForeignSocket, status.Uid), socket.Close())
	}
	return socket, err
}
