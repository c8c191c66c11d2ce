package main

// The client's side of docs/contributor/datagrams.md.

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha3"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
)

const (
	maxDatagramBytes   = 1200
	maxTicketCount     = 4
	secretSize         = 16
	ticketSize         = secretSize + 57
	nonceSize          = 12
	tagSize            = 16
	requestHeaderSize  = 79
	partHeaderSize     = 28
	ipAndUDPHeaderSize = 28
	unknownTicketKind  = 0x81
	socketCount        = 256 // A gateway selects the worker by a hash of the source port.
)

const (
	okStatus = iota
	refusedStatus
	retryStatus
)

var littleEndian = binary.LittleEndian

type ticket struct {
	content     [ticketSize]byte
	isExposed   bool
	arrivalTime float64
}

// ticketStore is a port of sdk/python/splitrank/device/tickets.py. The oldest ticket is first.
type ticketStore []ticket

func (s ticketStore) countMissing() int {
	count := maxTicketCount
	for _, each := range s {
		if !each.isExposed {
			count--
		}
	}
	return count
}

func (s *ticketStore) addTickets(encoded []byte, arrivalTime float64, answered ticket) {
	*s = slices.DeleteFunc(*s, func(each ticket) bool { return each == answered || each.isExposed && len(encoded) > 0 })
	for content := range slices.Chunk(encoded, ticketSize) {
		*s = append(*s, ticket{content: [ticketSize]byte(content), arrivalTime: arrivalTime})
	}
	*s = slices.Delete(*s, 0, max(len(*s)-maxTicketCount, 0))
}

// sharedSocket carries the exchanges of many devices, and tells them apart by request_id.
type sharedSocket struct {
	*net.UDPConn
	exchanges sync.Map
}

func (f *fleet) openSocket() *sharedSocket {
	socket := &sharedSocket{UDPConn: must(net.ListenUDP("udp4", &net.UDPAddr{IP: f.SourceAddress}))}
	go func() {
		buffer := make([]byte, 2*maxDatagramBytes)
		for {
			datagram := bytes.Clone(buffer[:must(socket.Read(buffer))])
			f.addCount("received_datagram", 1)
			f.addCount("received_udp_bytes", len(datagram)+ipAndUDPHeaderSize)
			if len(datagram) < 10 || len(datagram) > maxDatagramBytes {
				f.addWrongAnswer("a datagram has an invalid size")
			} else if exchange, isOpen := socket.exchanges.Load(littleEndian.Uint64(datagram[2:])); isOpen {
				f.crossAccessNetwork(func() { exchange.(*datagramExchange).receive(datagram) })
			}
		}
	}()
	return socket
}

// crossAccessNetwork applies the plan's blocking, loss and delay to one datagram.
func (f *fleet) crossAccessNetwork(deliver func()) {
	switch now := f.getTime(); {
	case now >= f.UDPBlockingTime || rand.Float64() < f.LossFraction:
	case f.RoundTripSeconds > 0:
		f.callAt(now+f.RoundTripSeconds/2, deliver)
	default:
		deliver()
	}
}

type datagramExchange struct {
	*request
	socket                        *sharedSocket
	requestID                     uint64
	ticket                        ticket
	ticketCount                   int
	requestCipher, responseCipher cipher.AEAD
	hasRestarted                  bool
	responseID                    uint32
	receivedMask                  uint16
	parts                         [10][]byte
}

func newCipher(key []byte) cipher.AEAD { return must(cipher.NewGCM(must(aes.NewCipher(key)))) }

func appendRandomBytes(buffer []byte, count int) []byte {
	for range count / 4 {
		buffer = littleEndian.AppendUint32(buffer, rand.Uint32())
	}
	return buffer
}

func (e *datagramExchange) start(ticketIndex int) {
	tickets := e.device.tickets
	tickets[ticketIndex].isExposed = true
	e.ticket, e.ticketCount, e.requestID, e.receivedMask = tickets[ticketIndex], tickets.countMissing(), rand.Uint64(), 0
	keys := sha3.SumSHAKE128(append([]byte("splitrank datagram 1"), e.ticket.content[:secretSize]...), 32)
	e.requestCipher, e.responseCipher, e.responseID = newCipher(keys[:16]), newCipher(keys[16:]), 0
	e.socket.exchanges.Store(e.requestID, e)
}

func (e *datagramExchange) abandon() { e.socket.exchanges.Delete(e.requestID) }

func (e *datagramExchange) transmit() {
	datagram := append(make([]byte, 0, maxDatagramBytes), 1, byte(e.kind))
	datagram = append(littleEndian.AppendUint64(datagram, e.requestID), e.ticket.content[secretSize:]...)
	header := appendRandomBytes(datagram, nonceSize)
	datagram = append(littleEndian.AppendUint32(header, uint32(e.device.now-e.ticket.arrivalTime)), byte(e.ticketCount))
	datagram = littleEndian.AppendUint16(littleEndian.AppendUint32(datagram, e.responseID), e.receivedMask)
	datagram = append(littleEndian.AppendUint16(datagram, uint16(len(e.body))), e.body...)
	if e.kind == refreshSyncKind {
		datagram = datagram[:max(len(datagram), maxDatagramBytes/3-tagSize)]
	} else if e.kind != uploadKind {
		datagram = datagram[:maxDatagramBytes-tagSize]
	}
	datagram = e.requestCipher.Seal(header, header[requestHeaderSize-nonceSize:], datagram[requestHeaderSize:], header)
	e.device.fleet.crossAccessNetwork(func() { e.socket.WriteToUDPAddrPort(datagram, e.gateway.address) })
}

func (e *datagramExchange) receive(datagram []byte) {
	e.updateIfOpen(func(d *device) {
		if littleEndian.Uint64(datagram[2:]) != e.requestID {
			return
		}
		if datagram[1] == unknownTicketKind {
			d.fleet.addCount("unknown_ticket", 1)
			e.finish([]byte{unknownTicketKind, 0})
			return
		}
		header := datagram[:partHeaderSize]
		part, err := e.responseCipher.Open(datagram[partHeaderSize:partHeaderSize], header[partHeaderSize-nonceSize:], datagram[partHeaderSize:], header)
		responseID, index, count := littleEndian.Uint32(header[10:]), int(header[14]), int(header[15])
		if err != nil || index >= count || count > len(e.parts) {
			d.fleet.addWrongAnswer("a part is not authentic, or its index or count is invalid")
			return
		}
		if responseID != e.responseID {
			e.responseID, e.receivedMask = responseID, 0
		}
		e.parts[index], e.receivedMask = part, e.receivedMask|1<<index
		if receivedCount := bits.OnesCount16(e.receivedMask); receivedCount < count {
			d.recordProgress(e.attempt, index == count-1 && receivedCount == index, false)
		} else {
			e.finish(slices.Concat(e.parts[:count]...))
		}
	})
}

func (e *datagramExchange) finish(content []byte) {
	d, status, messageStart := e.device, content[0], 2+int(content[1])*ticketSize
	d.tickets.addTickets(content[2:messageStart], d.now, e.ticket)
	mustRestart := status == retryStatus && content[1] > 0 && !e.hasRestarted
	d.recordProgress(e.attempt, mustRestart, mustRestart)
	switch {
	case mustRestart:
		d.fleet.addCount("address_validation", 1)
		e.abandon()
		e.hasRestarted = true
		e.start(len(d.tickets) - 1)
	case status == okStatus || status == refusedStatus:
		d.handleResponse(e.request, status == okStatus, content[messageStart:])
	default:
		d.fleet.addCount("use_https", 1)
		d.requireHTTPS(e.attempt)
	}
}
