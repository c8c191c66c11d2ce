package main

// A device's region, segment and arms, and the checks on the rules that follow from them.
// benchmarks/fleet/audiences.py documents the fields.

import (
	"bytes"
	"crypto/sha3"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	itemKeySize      = 8
	noOrdersFraction = 0.4
	hasSegmentFlag   = 0x20
)

type variant struct {
	FullLibrarySync      []byte
	Currency             string
	ArmPaths             []string
	CampaignIDs          []uint64
	IsReranked, IsFrozen bool
	fullCursor           cursor
}

type audience struct {
	Share       float64
	Region      string
	SegmentCode uint32
	Variants    []*variant
}

type armTable struct {
	Name       string
	BucketArms []byte
	ArmCount   int
	multiplier uint64
}

func (f *fleet) prepareShop() {
	for _, each := range f.Audiences {
		for _, v := range each.Variants {
			v.fullCursor = decodeCursor(v.FullLibrarySync)
		}
	}
	for index, table := range f.ArmTables {
		f.ArmTables[index].multiplier = binary.BigEndian.Uint64(sha3.SumSHAKE128([]byte(table.Name), 8)) >> 8
	}
}

// findArm is a port of ArmAssigner in src/splitrank/feed_settings/experiments.py.
func (t *armTable) findArm(deviceID []byte) int {
	unitCode := uint64(binary.BigEndian.Uint32(deviceID[digestSize-4:]))
	hash := unitCode*(t.multiplier>>32) + unitCode*(t.multiplier&math.MaxUint32)>>32
	return int(t.BucketArms[hash%uint64(len(t.BucketArms))])
}

func (f *fleet) drawAudience() *audience {
	index := 0
	for rest := rand.Float64(); index < len(f.Audiences)-1 && rest >= f.Audiences[index].Share; index++ {
		rest -= f.Audiences[index].Share
	}
	return &f.Audiences[index]
}

// drawToken returns a token of a random audience with 0 to 5 orders, whose items follow Zipf's law with exponent 1.
// sdk/python/splitrank/protocol/tokens.py defines the layout.
func (f *fleet) drawToken(deviceID []byte) (string, *variant) {
	selected, variantIndex := f.drawAudience(), 0
	for _, table := range f.ArmTables {
		variantIndex = variantIndex*table.ArmCount + table.findArm(deviceID)
	}
	claims := append(littleEndian.AppendUint32(make([]byte, 0, 80), uint32(time.Now().Unix()+86400)), selected.Region...)[:16]
	if rand.Float64() >= noOrdersFraction {
		claims[15] = byte(1 + rand.IntN(5))
	}
	for range claims[15] {
		rank := int(math.Pow(float64(len(f.ItemKeys)/itemKeySize), rand.Float64()))
		claims = append(claims, f.ItemKeys[(rank-1)*itemKeySize:rank*itemKeySize]...)
	}
	if selected.SegmentCode != 0 {
		claims = littleEndian.AppendUint32(claims, selected.SegmentCode)
		claims[15] |= hasSegmentFlag
	}
	prefix := appendRandomBytes(append([]byte{1, f.TokenKeyID}, deviceID...), nonceSize)
	return string(f.tokenCipher.Seal(prefix, prefix[2+digestSize:], claims[:80], prefix[:2+digestSize])), selected.Variants[variantIndex]
}

// verifyRules checks the switches and the rules among a response's `fields`, and installs the rules in `next`.
func (v *variant) verifyRules(fields *fieldArray, next *cursor) {
	isTrained, isReranked, isDisabledByArm := fields[18].integer != 0, fields[19].integer != 0, fields[34].integer != 0
	require(isTrained != v.IsFrozen && isReranked == v.IsReranked && isDisabledByArm != v.IsReranked, "the switches are of other arms")
	if encoded := fields[22].content; encoded != nil {
		armPaths, campaignIDs, rules := []string{}, []uint64{}, encoded.decodeFields()
		for number, value := range encoded.iterateFields() {
			if number == 3 {
				arm := value.content.decodeFields()
				armPaths = append(armPaths, string(arm[1].content)+"/"+string(arm[2].content))
			} else if number == 5 {
				campaignIDs = append(campaignIDs, value.content.decodeFields()[1].integer)
			}
		}
		slices.Sort(armPaths)
		slices.Sort(campaignIDs)
		require(slices.Equal(armPaths, v.ArmPaths), "the rules have other arms than the device")
		require(slices.Equal(campaignIDs, v.CampaignIDs), "the rules have other campaigns than the device")
		require((rules[4].content != nil) == v.IsFrozen, "the rules have other weights than the device's arms")
		if model := rules[4].content.decodeFields(); v.IsFrozen {
			isIntact := bytes.Equal(sha3.SumSHAKE128(model[4].content, digestSize), model[5].content)
			require(isIntact && string(model[2].content) == next.featureSpace, "the frozen model has another digest or feature space")
		}
		next.rulesDigest, next.rulesRevision = string(rules[1].content), rules[2].integer
	}
	require(next.rulesDigest != "" || len(v.ArmPaths)+len(v.CampaignIDs) == 0, "the response lacks the device's rules")
}
