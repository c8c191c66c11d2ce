package main

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
)

// scheduleRun follows sdk/conformance/schedules.py. It adds the calls that no generated device makes.
type scheduleRun struct {
	scheduler
	attempts            []*attempt
	hasTicket, hasSlate bool
	isTokenReplaced     bool
	suspendedSeconds    float64
	networkName         string
	observations        map[string]udpObservation
}

func (r *scheduleRun) shortenBackoff() {
	r.freeProbeCount = freeProbeCount
	for index := range r.schedules {
		if each := &r.schedules[index]; (each.failureCount > 0 || each.isInGrace) && each.state != receiving {
			each.endRound()
			each.clearFailures()
			each.failoverEndIndex, each.dueTime = 0, min(each.dueTime, r.now+r.drawFraction())
		}
	}
}

func (r *scheduleRun) makeCall(call string, arguments []any) {
	getNumber := func(index int) float64 { return arguments[index].(float64) }
	getAttempt := func() *attempt { return r.attempts[int(getNumber(0))] }
	getType := func() requestType { return requestType(slices.Index(requestTypeNames[:], arguments[0].(string))) }
	switch call {
	case "poll":
		r.hasTicket, r.hasSlate = arguments[0].(bool), arguments[1].(bool)
	case "suspend":
		r.suspendedSeconds += getNumber(0)
		r.udp.expiryTime -= getNumber(0)
		r.retryCheckTime -= getNumber(0)
		r.syncTime -= getNumber(0)
		for name, each := range r.observations {
			r.observations[name] = udpObservation{each.expiryTime - getNumber(0), each.blockedSeconds}
		}
	case "set_network":
		if name := arguments[0].(string); name != r.networkName {
			r.observations[r.networkName] = r.udp
			r.networkName, r.udp, r.freeProbeCount = name, r.observations[name], freeProbeCount
		}
	case "start_session":
		if syncs := &r.schedules[syncRequest]; syncs.state == waiting {
			syncs.dueTime, r.suspendedSeconds = syncs.dueTime-max(r.suspendedSeconds, 0), 0
		}
		r.startSession()
	case "end_session":
		r.endSession()
	case "request":
		if r.request(getType()); getType() == syncRequest {
			r.expireSyncTimer()
		}
	case "cancel":
		r.cancel(getType())
	case "set_paused":
		each := &r.schedules[getType()]
		if each.isPaused && arguments[1] == false {
			each.dueTime = max(each.dueTime, r.now)
		}
		each.isPaused = arguments[1].(bool)
	case "expire_sync_timer":
		r.expireSyncTimer()
	case "shorten_backoff":
		r.shortenBackoff()
	case "record_new_token":
		if !r.isTokenReplaced {
			r.isTokenReplaced = r.isTokenRefused
			r.shortenBackoff()
		}
	case "record_progress":
		r.recordProgress(getAttempt(), arguments[1].(bool), arguments[2].(bool))
	case "record_success":
		r.recordSuccess(getAttempt())
	case "record_sync_success":
		r.isTokenRefused, r.isTokenReplaced, r.suspendedSeconds = false, false, 0
		parameters := retryParameters{uint64(getNumber(2)), uint64(getNumber(3)), uint64(getNumber(4))}
		r.recordSyncSuccess(getAttempt(), getNumber(1), parameters)
	case "record_failure":
		if arguments[1] == nil {
			arguments[1] = float64(retryAtOnce)
		}
		r.recordFailure(getAttempt(), getNumber(1))
	case "record_token_refusal":
		r.isTokenRefused, r.schedules[getAttempt().requestType].openAttempts = true, []*attempt{getAttempt()}
		r.recordFailure(getAttempt(), max(getNumber(1), 60))
	case "record_isolation":
		r.recordIsolation(getAttempt(), int(getNumber(1)))
	case "require_https":
		r.requireHTTPS(getAttempt())
	default:
		panic("unknown call " + call)
	}
}

// runStep returns the transmissions and the states, formatted like those of a vector.
func (r *scheduleRun) runStep(step []any) string {
	r.now = step[0].(float64)
	r.makeCall(step[1].(string), step[2:])
	var transmissions [][]any
	for a := r.poll(r.hasTicket, r.hasSlate); a != nil; a = r.poll(r.hasTicket, r.hasSlate) {
		if !slices.Contains(r.attempts, a) {
			r.attempts = append(r.attempts, a)
		}
		transmissions = append(transmissions, []any{
			slices.Index(r.attempts, a), requestTypeNames[a.requestType], routeNames[a.route], a.kind, a.gatewayIndex, a.usesRetryURL, a.failover,
		})
	}
	var states []string
	for _, each := range r.schedules {
		state := []string{"waiting", "sent", "receiving"}[each.state]
		if each.state == waiting && !r.isNeeded(&each) {
			state = "idle"
		}
		states = append(states, state)
	}
	return fmt.Sprint(transmissions, strings.Join(states, " "))
}

func TestSchedulerMatchesConformanceVectors(t *testing.T) {
	var vectors struct {
		Schedules []struct {
			Input struct {
				Fraction     float64
				QuietSeconds float64 `json:"quiet_seconds"`
				Steps        [][]any
			}
			Expected [][]any
		}
	}
	content := must(os.ReadFile("../../../sdk/conformance/vectors.json"))
	if err := json.Unmarshal(content, &vectors); err != nil || len(vectors.Schedules[0].Input.Steps) == 0 {
		t.Fatalf("vectors.json has no schedule steps: %v", err)
	}
	for caseIndex, each := range vectors.Schedules {
		run := scheduleRun{
			scheduler: newScheduler(func() float64 { return each.Input.Fraction }, each.Input.QuietSeconds),
			hasTicket: true, hasSlate: true, observations: map[string]udpObservation{},
		}
		run.hasRetryURL = func(index int) bool { return index%4 != 3 }
		for index, step := range each.Input.Steps {
			actual, expected := run.runStep(step), each.Expected[index]
			dueTime, isFinite := expected[2].(float64)
			isOnTime := isFinite && math.Abs(run.getDueTime()-dueTime) < 1e-4 || !isFinite && run.getDueTime() == infinity
			if actual != fmt.Sprint(expected[:2]...) || !isOnTime {
				t.Fatalf("case %d, step %v: expected %v, got %s %v", caseIndex, step, expected, actual, run.getDueTime())
			}
		}
	}
}
