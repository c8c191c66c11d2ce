package main

import (
	"bufio"
	"encoding/json"
	"math"
	"os"
	"sync"
	"time"
)

const infiniteMicroseconds = 1e15

type series[T any] map[string]map[int]T // By name, and then by the second of the run.

func (s series[T]) getSeconds(name string) map[int]T {
	if s[name] == nil {
		s[name] = map[int]T{}
	}
	return s[name]
}

// recorder collects the LoadResult of results.py, and writes the history that history.py reads.
type recorder struct {
	mutex              sync.Mutex
	Latencies          series[map[int64]int] `json:"latencies"`
	Counts             series[int]           `json:"counts"`
	WrongAnswers       map[wrongAnswer]int   `json:"wrong_answers"`
	start              time.Time
	syncSampleInterval int64
	exchanges          chan *recordedExchange // nil ends the history.
	historyError       chan error
}

type recordedExchange struct {
	Device    int64   `json:"device"`
	Path      string  `json:"path"`
	Request   []byte  `json:"request"`
	DueTime   float64 `json:"due_time"`
	EndTime   float64 `json:"end_time"`
	IsSuccess bool    `json:"is_success"`
	Response  []byte  `json:"response,omitempty"`
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

func newRecorder(p plan) *recorder {
	r := &recorder{
		Latencies: series[map[int64]int]{}, Counts: series[int]{}, WrongAnswers: map[wrongAnswer]int{},
		start:              time.Now().Add(time.Until(time.UnixMicro(int64(p.StartUnixTime * 1e6)))),
		syncSampleInterval: p.SyncSampleInterval, exchanges: make(chan *recordedExchange, 1<<18), historyError: make(chan error),
	}
	writer := bufio.NewWriterSize(must(os.Create(p.HistoryPath)), 1<<20)
	go func() {
		encoder := json.NewEncoder(writer)
		for each := <-r.exchanges; each != nil; each = <-r.exchanges {
			encoder.Encode(each)
		}
		r.historyError <- writer.Flush()
	}()
	return r
}

// getTime returns the monotonic seconds since the start of the run.
func (r *recorder) getTime() float64 { return time.Since(r.start).Seconds() }

func (r *recorder) addCount(event string, count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Counts.getSeconds(event)[int(r.getTime())] += count
}

// addLatency counts the latency in the second of `dueTime`, rounded up to two significant digits.
func (r *recorder) addLatency(kind string, dueTime, endTime float64) {
	microseconds := min(max((endTime-dueTime)*1e6, 100), infiniteMicroseconds)
	unit := math.Pow10(int(math.Log10(microseconds)) - 1)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	histograms := r.Latencies.getSeconds(kind)
	if histograms[int(dueTime)] == nil {
		histograms[int(dueTime)] = map[int64]int{}
	}
	histograms[int(dueTime)][int64(math.Ceil(microseconds/unit)*unit)]++
}

func (r *recorder) addWrongAnswer(violation wrongAnswer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.WrongAnswers[violation]++
}

// recordExchange adds every upload attempt to the history, and the syncs of a sample of the devices.
func (r *recorder) recordExchange(sent *request, isSuccess bool, response []byte) {
	d := sent.device
	if d.isRevoked { // If the cluster counted its upload, the checker reports that one as unknown.
		return
	}
	if sent.requestType == uploadRequest || sent.requestType == syncRequest && d.index%r.syncSampleInterval == 0 {
		r.exchanges <- &recordedExchange{d.index, sent.path, sent.body, sent.dueTime, d.now, isSuccess, response}
	}
}

func (r *recorder) finish() error {
	r.exchanges <- nil
	if err := <-r.historyError; err != nil {
		return err
	}
	r.mutex.Lock()
	return json.NewEncoder(os.Stdout).Encode(r)
}
