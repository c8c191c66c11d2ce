package main

import (
	"slices"
	"testing"
)

func TestWrongAnswersAreDetected(t *testing.T) {
	previous := cursor{modelVersion: 2, catalogRevision: 7, featureSpace: "tag"}
	head := slices.Clip(message{}.addInteger(1, 2).addInteger(4, 7).addBytes(10, "s"))
	group := slices.Clip(message{}.addInteger(1, minSlateRowCount))
	encodeBody := func(head, group message) []byte { return append(head.encodeFrame(), group.encodeFrame()...) }
	valid := encodeBody(head, group)
	for expected, body := range map[wrongAnswer][]byte{
		"":                                     valid,
		"a frame or field is truncated":        valid[:len(valid)-1],
		"a frame does not match its checksum":  append(slices.Clone(valid[:len(valid)-1]), 9),
		"the model version decreased":          encodeBody(head.addInteger(1, 1), group),
		"the response lacks the new model":     encodeBody(head.addInteger(1, 3), group),
		"the catalog revision decreased":       encodeBody(head.addInteger(4, 6), group),
		"the slate has too few rows":           encodeBody(head, group.addInteger(1, minSlateRowCount-1)),
		"vectors are of another feature space": encodeBody(head, group.addBytes(5, "old").addBytes(6, "vectors")),
		"an acknowledged upload is lost, or its receipt is invalid": encodeBody(head.addBytes(11, "\x08\x03"), group),
	} {
		func() {
			defer func() {
				if actual, _ := recover().(wrongAnswer); actual != expected {
					t.Errorf("expected %q, got %q", expected, actual)
				}
			}()
			verifySync(previous, 0, body)
		}()
	}
}
