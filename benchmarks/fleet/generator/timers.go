package main

import "sync"

const tickSeconds = 0.002

// timerWheel replaces the runtime's timers, which scan their whole heap whenever one has been reset.
type timerWheel struct {
	mutex     sync.Mutex
	nextTick  int64
	callbacks map[int64][]func()
}

func (f *fleet) callAt(dueTime float64, callback func()) {
	f.timers.mutex.Lock()
	defer f.timers.mutex.Unlock()
	tick := max(int64(dueTime/tickSeconds+1.001), f.timers.nextTick) // Never early, despite rounding.
	f.timers.callbacks[tick] = append(f.timers.callbacks[tick], callback)
}

func (f *fleet) runTimers() {
	for tick := int64(0); ; tick++ {
		f.sleepUntil(float64(tick) * tickSeconds)
		f.timers.mutex.Lock()
		callbacks := f.timers.callbacks[tick]
		delete(f.timers.callbacks, tick)
		f.timers.nextTick = tick + 1
		f.timers.mutex.Unlock()
		for _, callback := range callbacks {
			callback()
		}
	}
}
