package main

import (
	"bytes"
	"compress/flate"
	"slices"
	"testing"
)

func deflateText(text string) string {
	var compressed bytes.Buffer
	writer := must(flate.NewWriter(&compressed, flate.DefaultCompression))
	must(writer.Write([]byte(text)))
	must(0, writer.Close())
	return compressed.String()
}

func findViolation(expected *variant, previous cursor, body []byte) (violation wrongAnswer) {
	defer func() { violation, _ = recover().(wrongAnswer) }()
	verifySync(expected, previous, 0, body)
	return ""
}

func TestWrongAnswersAreDetected(t *testing.T) {
	previous := cursor{modelVersion: 2, catalogRevision: 7, featureSpace: "tag", libraryID: "de", blockCount: 4, rulesDigest: "digest"}
	expected := &variant{fullCursor: previous, Currency: "EUR", ArmPaths: []string{"holdout/control"}, CampaignIDs: []uint64{9}, IsReranked: true}
	cursorFields := slices.Clip(message{}.addInteger(1, 2).addBytes(3, "de").addInteger(4, 7).addBytes(10, "s"))
	switches := slices.Clip(cursorFields.addInteger(18, 1).addInteger(19, 1))
	head := slices.Clip(switches.addInteger(5, 4))
	group := slices.Clip(message{}.addInteger(1, minSlateRowCount))
	encodeBody := func(head, group message) []byte { return append(head.encodeFrame(), group.encodeFrame()...) }
	addField := func(number int, value message) []byte { return encodeBody(head.addBytes(number, string(value)), group) }
	encodeRules := func(arm string, campaignID uint64) message {
		return message{}.addBytes(1, "digest").addBytes(3, string(message{}.addBytes(1, "holdout").addBytes(2, arm))).
			addBytes(5, string(message{}.addInteger(1, campaignID)))
	}
	encodeItem := func(flags, offer string) string { return "\x05" + flags + "priors.." + offer + "\x04text" }
	dollarTable := message{}.addBytes(11, deflateText("EUR\nUSD\n"))
	valid := encodeBody(head, group)
	for violation, bodies := range map[wrongAnswer][][]byte{
		"": {
			valid, addField(22, encodeRules("control", 9)), encodeBody(head, group.addBytes(11, deflateText("EUR\n\n"))),
			addField(29, message("\x00ss"+encodeItem("\x00", "\x07EUR")+"\x12ss\x01ab\x03ssab\x04ss\x02ab\x01ss"+encodeItem("\x40", "\x057 EUR"))),
		},
		"a frame or field is truncated":                             {valid[:len(valid)-1]},
		"a frame does not match its checksum":                       {append(slices.Clone(valid[:len(valid)-1]), 9)},
		"the model version decreased":                               {encodeBody(head.addInteger(1, 1), group)},
		"the response lacks the new model":                          {encodeBody(head.addInteger(1, 3), group)},
		"the catalog revision decreased":                            {encodeBody(head.addInteger(4, 6), group)},
		"the slate has too few rows":                                {encodeBody(head, group.addInteger(1, minSlateRowCount-1))},
		"vectors are of another feature space":                      {encodeBody(head, group.addBytes(5, "old").addBytes(6, "vectors"))},
		"an acknowledged upload is lost, or its receipt is invalid": {addField(11, message("\x08\x03"))},
		"the library is of another region":                          {addField(3, message("us"))},
		"a price is of another region": {
			encodeBody(head, group.addBytes(11, deflateText("USD\n"))), addField(23, dollarTable.encodeFrame()), addField(41, dollarTable),
			addField(28, message{}.addBytes(7, "USD")), addField(28, message{}.addBytes(8, string(dollarTable))),
			addField(29, message("\x00ss"+encodeItem("\x00", "\x07USD"))), addField(30, message{}.addBytes(4, encodeItem("\x40", "\x057 USD"))),
		},
		"the rules have other arms than the device":           {addField(22, encodeRules("server-order", 9))},
		"the rules have other campaigns than the device":      {addField(22, encodeRules("control", 8))},
		"the rules have other weights than the device's arms": {addField(22, encodeRules("control", 9).addBytes(4, "\x18\x01"))},
		"the response lacks the device's rules":               {encodeBody(switches, group)},
		"the switches are of other arms":                      {encodeBody(cursorFields.addInteger(5, 4).addInteger(18, 1), group), encodeBody(head.addInteger(34, 1), group)},
	} {
		for index, body := range bodies {
			if actual := findViolation(expected, previous, body); actual != violation {
				t.Errorf("expected %q for body %d, got %q", violation, index, actual)
			}
		}
	}
}
