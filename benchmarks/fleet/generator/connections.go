package main

// HTTP/1.1 and WebSocket requests over each device's own TLS connection.

import (
	"bufio"
	"context"
	"crypto/sha3"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"
)

const (
	binaryFrame         = 0x82
	ipBindAddressNoPort = 24 // Of Linux. With it, connections to different gateways may share a source port.
)

type countingConnection struct {
	net.Conn
	fleet *fleet
}

func (c countingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.fleet.addCount("received_tcp_bytes", count)
	return count, err
}

type connection struct {
	socket      net.Conn
	writer      io.Writer
	reader      *bufio.Reader
	gateway     *gateway
	isWebSocket bool
}

type httpResponse struct {
	isSuccess, isPersistent bool
	body, tickets           []byte
}

func (f *fleet) waitRoundTrips(count float64) { time.Sleep(toDuration(count * f.RoundTripSeconds)) }

// getSourceAddress gives each device its own address on loopback, unless its tickets must name that of the UDP
// sockets. An overloaded gateway tells new installations by theirs, for which they pay one address validation.
func (d *device) getSourceAddress(needsTickets bool) net.IP {
	f := d.fleet
	if !f.SourceAddress.IsLoopback() || needsTickets && !(d.isFilling && f.hasScheduledSurge()) {
		return f.SourceAddress
	}
	number := f.firstAddressNumber + d.index
	return net.IPv4(127, byte(1+number>>16%254), byte(number>>8), byte(number))
}

func (f *fleet) connect(ctx context.Context, g *gateway, source net.IP) (*connection, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: source}, KeepAlive: -1}
	dialer.Control = func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, ipBindAddressNoPort, 1) })
	}
	socket, err := dialer.DialContext(ctx, "tcp4", g.address.String())
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRNOTAVAIL) {
		f.addCount("generator_out_of_sockets", 1)
	}
	if err != nil {
		return nil, err
	}
	var stream net.Conn = countingConnection{socket, f}
	if g.tlsConfig != nil {
		stream = tls.Client(stream, g.tlsConfig)
		if err := stream.(*tls.Conn).HandshakeContext(ctx); err != nil {
			socket.Close()
			return nil, err
		}
	}
	f.addCount("handshake", 1)
	f.waitRoundTrips(2)
	return &connection{socket: socket, writer: stream, reader: bufio.NewReaderSize(stream, 1024), gateway: g}, nil
}

// isOpen reports whether an idle connection has received nothing, such as the end of its stream.
func (c *connection) isOpen() (isOpen bool) {
	if raw, err := c.socket.(*net.TCPConn).SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			_, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
			isOpen = err == syscall.EAGAIN
		})
	}
	return isOpen
}

func (c *connection) sendHTTP(method, target, headers string, body []byte) (*http.Response, error) {
	_, err := fmt.Fprintf(c.writer, "%s %s HTTP/1.1\r\nHost: %s\r\n%s\r\n%s", method, target, c.gateway.authority, headers, body)
	if err != nil {
		return nil, err
	}
	return http.ReadResponse(c.reader, nil)
}

func readResponse(response *http.Response) (httpResponse, error) {
	result := httpResponse{
		isSuccess: response.StatusCode == http.StatusOK, isPersistent: !response.Close,
		body:    make([]byte, response.ContentLength),
		tickets: must(base64.URLEncoding.DecodeString(response.Header.Get("SplitRank-Tickets"))),
	}
	_, err := io.ReadFull(response.Body, result.body)
	return result, err
}

func (c *connection) post(target string, body []byte, reportProgress func()) (httpResponse, error) {
	response, err := c.sendHTTP("POST", target, fmt.Sprintf("Content-Length: %d\r\n", len(body)), body)
	if err != nil {
		return httpResponse{}, err
	}
	reportProgress()
	return readResponse(response)
}

// download is the part of a pack that has arrived. Only its digest is kept.
type download struct {
	hash *sha3.SHAKE
	size int64
}

var chunkBuffers = sync.Pool{New: func() any { return new([1 << 15]byte) }}

func (e *streamExchange) downloadPack(c *connection) (httpResponse, error) {
	headers := ""
	if e.offset > 0 {
		headers = fmt.Sprintf("Range: bytes=%d-\r\n", e.offset)
	}
	response, err := c.sendHTTP("GET", e.path, headers, nil)
	if err != nil {
		return httpResponse{}, err
	} else if response.StatusCode > http.StatusPartialContent {
		return readResponse(response)
	}
	buffer := chunkBuffers.Get().(*[1 << 15]byte)
	defer chunkBuffers.Put(buffer)
	for position := e.offset; position < e.offset+response.ContentLength && err == nil; {
		var count int
		count, err = io.ReadFull(response.Body, buffer[:min(int64(len(buffer)), e.offset+response.ContentLength-position)])
		e.updateIfOpen(func(d *device) {
			if d.recordProgress(e.attempt, false, false); d.download.size == position {
				d.download.size += int64(must(d.download.hash.Write(buffer[:count])))
			}
		})
		position += int64(count)
	}
	return httpResponse{isSuccess: true, isPersistent: !response.Close}, err
}

func (c *connection) upgrade() error {
	key := base64.StdEncoding.EncodeToString(appendRandomBytes(nil, 16))
	headers := "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: " + key + "\r\n"
	response, err := c.sendHTTP("GET", "/v2/session", headers, nil)
	if err == nil && response.StatusCode != http.StatusSwitchingProtocols {
		err = fmt.Errorf("the upgrade got status %d", response.StatusCode)
	}
	c.isWebSocket = true
	return err
}

func (c *connection) exchangeMessage(t requestType, body []byte) (result httpResponse, err error) {
	frame := binary.BigEndian.AppendUint16([]byte{binaryFrame, 0x80 | 126}, uint16(1+len(body))) // A token has 126 bytes.
	frame = append(append(appendRandomBytes(frame, 4), byte(t)), body...)
	for index := 8; index < len(frame); index++ {
		frame[index] ^= frame[4+index%4]
	}
	_, err = c.writer.Write(frame)
	readBytes := func(count int) []byte {
		buffer := make([]byte, count)
		if err == nil {
			_, err = io.ReadFull(c.reader, buffer)
		}
		return buffer
	}
	header := readBytes(2)
	length := int(header[1])
	if length == 126 {
		length = int(binary.BigEndian.Uint16(readBytes(2)))
	} else if length == 127 {
		length = int(binary.BigEndian.Uint64(readBytes(8)))
	}
	message := readBytes(length)
	if err != nil || header[0] != binaryFrame {
		return result, net.ErrClosed
	}
	return httpResponse{isSuccess: string(message[:3]) == "200", isPersistent: true, body: message[3:]}, nil
}

type streamExchange struct {
	*request
	cancel context.CancelFunc
	offset int64 // Of a resumed download.
}

func (e *streamExchange) abandon() { e.cancel() }

func (e *streamExchange) transmit() {
	d, f := e.device, e.device.fleet
	// Tickets and probes need a query, and packs a GET.
	usesWebSocket := d.usesWebSocket && e.query == "" && e.requestType != packRequest
	idle := d.idleConnections[e.getConnectionIndex()]
	if idle != nil && idle.gateway == e.destination && idle.isWebSocket == usesWebSocket && idle.isOpen() {
		d.idleConnections[e.getConnectionIndex()] = nil
	} else {
		idle = nil
	}
	source := d.getSourceAddress(e.query != "")
	var ctx context.Context
	ctx, e.cancel = context.WithCancel(context.Background())
	go func() {
		c, response, err := idle, httpResponse{}, error(nil)
		if c == nil {
			c, err = f.connect(ctx, e.destination, source)
		}
		var keepConnection func() bool
		if err == nil {
			keepConnection = context.AfterFunc(ctx, func() { c.socket.Close() })
			response, err = e.send(c, usesWebSocket)
		}
		e.updateIfOpen(func(d *device) {
			if err != nil {
				f.addCount("connection_failure", 1)
				d.recordFailure(e.attempt, retryAtOnce)
				return
			}
			if response.isPersistent && (!d.reconnects || usesWebSocket || e.requestType == packRequest) {
				keepConnection()
				d.setIdleConnection(e.getConnectionIndex(), c)
			}
			d.tickets.addTickets(response.tickets, d.now, ticket{})
			d.recordProgress(e.attempt, false, false)
			d.handleResponse(e.request, response.isSuccess, response.body)
		})
	}()
}

func (e *streamExchange) getConnectionIndex() int {
	if e.requestType == packRequest {
		return packConnection
	}
	return messageConnection
}

func (e *streamExchange) send(c *connection, usesWebSocket bool) (httpResponse, error) {
	f := e.device.fleet
	f.waitRoundTrips(1)
	reportProgress := func() { e.updateIfOpen(func(d *device) { d.recordProgress(e.attempt, false, false) }) }
	if e.requestType == packRequest {
		return e.downloadPack(c)
	} else if !usesWebSocket {
		return c.post(e.path+e.query, e.body, reportProgress)
	}
	if !c.isWebSocket {
		f.addCount("websocket", 1)
		f.waitRoundTrips(1)
		if err := c.upgrade(); err != nil {
			return httpResponse{}, err
		}
	}
	return c.exchangeMessage(e.requestType, e.body)
}
