package main

import (
	"crypto/tls"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"sync/atomic"
)

type gateway struct {
	authority string
	address   netip.AddrPort
	tlsConfig *tls.Config
	retry     atomic.Pointer[gateway] // From any device's response.
}

// getGateway returns the same pointer for equal URLs.
func (f *fleet) getGateway(gatewayURL string) *gateway {
	known, isKnown := f.gatewaysByURL.Load(gatewayURL)
	if !isKnown {
		parsed := must(url.Parse(gatewayURL))
		address := netip.MustParseAddrPort(must(net.ResolveUDPAddr("udp4", parsed.Host)).String())
		// Verifying the chain would cost the generator a quarter more for each handshake, and the gateway nothing.
		config := &tls.Config{ServerName: parsed.Hostname(), InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}}
		if parsed.Scheme == "http" {
			config = nil
		}
		known, _ = f.gatewaysByURL.LoadOrStore(gatewayURL, &gateway{authority: parsed.Host, address: address, tlsConfig: config})
	}
	return known.(*gateway)
}

// gatewayList is a port of sdk/python/splitrank/device/gateways.py.
type gatewayList struct{ configured, listed, ordered []*gateway }

func (l *gatewayList) setListed(listed []*gateway, current *gateway) {
	previous := l.listed
	isDropped := !slices.Contains(listed, current) && (previous == nil || slices.Contains(previous, current))
	hasNewFirst := previous != nil && (listed == nil || previous[0] != listed[0])
	unlisted := slices.DeleteFunc(slices.Clone(l.configured), func(each *gateway) bool { return slices.Contains(listed, each) })
	listedCount, unlistedCount := min(len(listed), 2), min(len(unlisted), 1)
	l.listed = listed
	l.ordered = slices.Concat(listed[:listedCount], unlisted[:unlistedCount], listed[listedCount:], unlisted[unlistedCount:])
	if index := slices.Index(l.ordered, current); index > 0 && !isDropped && !hasNewFirst {
		l.ordered = slices.Insert(slices.Delete(l.ordered, index, index+1), 0, current)
	}
}

func (l *gatewayList) hasRetryURL(index int) bool {
	return l.ordered[index%len(l.ordered)].retry.Load() != nil
}

func rotateGateways(gateways []*gateway, firstIndex int) []*gateway {
	return slices.Concat(gateways[firstIndex:], gateways[:firstIndex])
}
