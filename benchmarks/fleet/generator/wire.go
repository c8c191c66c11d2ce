package main

// Frames, and the subset of Protocol Buffers that splitrank.proto uses.

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
)

// wrongAnswer is the value of a panic about a response that breaks the protocol. handleResponse recovers it.
type wrongAnswer string

func require(condition bool, violation wrongAnswer) {
	if !condition {
		panic(violation)
	}
}

type message []byte

func (m message) addInteger(number int, value uint64) message {
	if value == 0 {
		return m
	}
	return binary.AppendUvarint(binary.AppendUvarint(m, uint64(number<<3)), value)
}

func (m message) addBytes(number int, value string) message {
	if value == "" {
		return m
	}
	return append(binary.AppendUvarint(binary.AppendUvarint(m, uint64(number<<3|2)), uint64(len(value))), value...)
}

func (m message) encodeFrame() []byte {
	frame := littleEndian.AppendUint32(make([]byte, 0, 8+len(m)), uint32(len(m)))
	return append(littleEndian.AppendUint32(frame, crc32.ChecksumIEEE(m)), m...)
}

func (m *message) readBytes(count uint64) (content message) {
	require(count <= uint64(len(*m)), "a frame or field is truncated")
	content, *m = (*m)[:count], (*m)[count:]
	return content
}

func (m *message) readInteger() uint64 {
	value, size := binary.Uvarint(*m)
	require(size > 0, "a varint is malformed")
	*m = (*m)[size:]
	return value
}

func (m *message) readFrame() message {
	header := m.readBytes(8)
	content := m.readBytes(uint64(littleEndian.Uint32(header)))
	require(crc32.ChecksumIEEE(content) == littleEndian.Uint32(header[4:]), "a frame does not match its checksum")
	return content
}

type field struct {
	integer uint64
	content message
}

// iterateFields yields each field with its number.
func (m message) iterateFields() iter.Seq2[uint64, field] {
	return func(yield func(uint64, field) bool) {
		for rest := m; len(rest) > 0; {
			key, value := rest.readInteger(), field{}
			switch key & 7 {
			case 0:
				value.integer = rest.readInteger()
			case 1:
				value.content = rest.readBytes(8)
			default:
				require(key&7 == 2, "a field has an unknown wire type")
				value.content = rest.readBytes(rest.readInteger())
			}
			if !yield(key>>3, value) {
				return
			}
		}
	}
}

// fieldArray has the last value of each field, by its number.
type fieldArray [48]field

func (m message) decodeFields() (fields fieldArray) {
	for number, value := range m.iterateFields() {
		if number < uint64(len(fields)) {
			fields[number] = value
		}
	}
	return fields
}
