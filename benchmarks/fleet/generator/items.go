package main

// The checks on the items and prices of a response. Each region has its own currency.

import (
	"bytes"
	"compress/flate"
	"io"
	"sync"
)

const relatedCountMask, hasBucketsFlag, hasWideVectorFlag, hasOfferTextFlag = 15, 16, 32, 64

const (
	availableItemRow = iota
	unavailableItemRow
	displayRow
	priorsRow
	relatedSlotsRow
)

// verifiedColumns has a key for each currency and compressed column of currencies that have matched.
var verifiedColumns sync.Map

// verifyCurrency accepts an empty `currency`, which an empty slot has.
func (v *variant) verifyCurrency(currency []byte) {
	require(len(currency) == 0 || string(currency) == v.Currency, "a price is of another region")
}

func (v *variant) verifyCurrencyColumn(column message) {
	if column == nil {
		return
	}
	key := v.Currency + string(column)
	if _, isVerified := verifiedColumns.Load(key); !isVerified {
		lines, err := io.ReadAll(flate.NewReader(bytes.NewReader(column)))
		require(err == nil, "a column is not valid DEFLATE")
		for line := range bytes.SplitSeq(lines, []byte("\n")) {
			v.verifyCurrency(line)
		}
		verifiedColumns.Store(key, nil)
	}
}

func (v *variant) verifyTable(table *fieldArray, featureSpace string) {
	hasVectors := table[6].content != nil || table[16].content != nil
	require(!hasVectors || string(table[5].content) == featureSpace, "vectors are of another feature space")
	v.verifyCurrencyColumn(table[11].content)
}

func (v *variant) verifyOffers(offers message) {
	for number, value := range offers.iterateFields() {
		if number == 7 {
			v.verifyCurrency(value.content)
		} else if number == 8 {
			v.verifyCurrencyColumn(value.content.decodeFields()[11].content)
		}
	}
}

// verifyItem consumes the first of `items`.
func (v *variant) verifyItem(items *message) {
	items.readInteger()
	flags, size := uint64(items.readBytes(1)[0]), uint64(8) // The priors and a narrow vector.
	if flags&hasBucketsFlag != 0 {
		size += 5
	}
	if flags&hasWideVectorFlag != 0 {
		size += 6
	}
	items.readBytes(size)
	if size = items.readInteger(); flags&hasOfferTextFlag == 0 {
		v.verifyCurrency(items.readBytes(3))
	} else {
		_, rest, _ := bytes.Cut(items.readBytes(size), []byte(" "))
		currency, _, _ := bytes.Cut(rest, []byte(" "))
		v.verifyCurrency(currency)
	}
	items.readBytes(items.readInteger() + 2*(flags&relatedCountMask))
}

func (v *variant) verifyRows(rows message) {
	for len(rows) > 0 {
		header := rows.readBytes(3)[0]
		switch kind, size := header&7, uint64(header>>3); kind {
		case availableItemRow, unavailableItemRow:
			v.verifyItem(&rows)
		case priorsRow:
			rows.readBytes(2)
		default:
			require(kind <= relatedSlotsRow, "a row has an unknown kind")
			if kind == displayRow {
				rows.readInteger()
			}
			if size == 0 {
				size = rows.readInteger()
			}
			rows.readBytes(size)
		}
	}
}

// countGroupRows returns the number of items in a SlateGroup.
func (v *variant) countGroupRows(group message) (count uint64) {
	fields := group.decodeFields()
	if slots := fields[2].content; len(slots) > 0 {
		return slots.readInteger() / 32
	}
	for items := fields[4].content; len(items) > 0; count++ {
		v.verifyItem(&items)
	}
	return count
}
