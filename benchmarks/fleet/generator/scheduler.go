package main

// A port of sdk/python/splitrank/device/scheduler.py and networks.py, for one network and one clock.
// scheduler_test.go holds it to the `schedules` conformance vectors. Times are in seconds.

import (
	"math"
	"slices"
)

type (
	requestType   int
	requestKind   byte
	route         int
	scheduleState int
)

const (
	syncRequest requestType = iota
	uploadRequest
	packRequest
)

const (
	uploadKind requestKind = iota
	delayedSyncKind
	openingSyncKind
	refreshSyncKind
	firstSlateSyncKind
)

const (
	datagramRoute route = iota
	httpsRoute
	probeRoute
)

const (
	waiting scheduleState = iota
	sent
	receiving
)

const (
	syncJitterFraction          = 0.25
	maxBackgroundRoundCount     = 6
	maxUploadRoundCount         = 10
	maxRetransmissionCount      = 3
	overdueRoundCount           = 5
	mainURLRoundInterval        = 16
	firstCheckDelaySeconds      = 3600
	checkIntervalSeconds        = 86400
	priorityRoundCount          = 3
	maxRestartRoundCount        = 8
	restartedRoundCount         = 3
	initialBudgetCount          = 6
	maxScrollingDeferralSeconds = 5
	refilledBudgetCount         = 8
	appURLIndex                 = 2
	minBudgetWaitSeconds        = 30
	firstBudgetWaitSeconds      = 90
	maxBudgetWaitSeconds        = 240
	maxBriefRefusalSeconds      = 2
	minShedSeconds              = 0.9
	maxShedSeconds              = 9
	graceSeconds                = 9
	retryURLTimeoutSeconds      = 1.5
	minIntervalFraction         = 0.25
	freeProbeCount              = 2
	probelessRoundCount         = 2
	minFailoverAttemptCount     = 3
	extraFailoverAttemptCount   = 12
	failoverInProgress          = 0x100
	failoverComplete            = 0x200
	maxListAgeSeconds           = 90
	fullBatchSeconds            = 0.2
	udpWorkingSeconds           = 2 * 86400
	retryAtOnce                 = -1 // As `retryAfterSeconds`: another gateway or route may succeed at once.
)

var (
	infinity         = math.Inf(1)
	requestTypeNames = [...]string{"sync", "upload", "pack"}
	routeNames       = [...]string{"datagram", "https", "probe"}
)

type attempt struct {
	requestType                           requestType
	route                                 route
	kind                                  requestKind
	gatewayIndex, failureCount, index     int
	retransmissionCount, timeoutCount     int
	failover                              uint64
	dueTime, startTime                    float64
	hasProgress, isTimely, mustRetransmit bool
	hasOldList, hasTimedOut               bool
	usesRetryURL, isLate, hasPart         bool
}

func (a *attempt) isFirst() bool { return a.failureCount == 0 && a.index == 0 }

type schedule struct {
	requestType                       requestType
	state                             scheduleState
	isRequested, isPaused, needsHTTPS bool
	failureCount, gatewayIndex        int
	failoverEndIndex                  int
	dueTime, lateTime, deadline       float64
	openAttempts                      []*attempt // The receiving one is last.
	lastAttempt                       *attempt
	budget                            retryBudget
	firstRoundTime                    float64
	isInGrace                         bool // The round has timed out, but still accepts a late response.
}

// retryBudget is the evidence from a request's failures.
type retryBudget struct {
	attemptCount, waitCount, backoffOffset int
	wasShed, wasDeferred                   bool
	resumeTime                             float64 // The end of the current wait, if the session ends.
}

func (s *schedule) hasYieldedPriority() bool {
	return s.failureCount >= priorityRoundCount && s.failureCount < overdueRoundCount
}

func (s *schedule) clearFailures() {
	s.failureCount, s.budget = 0, retryBudget{attemptCount: initialBudgetCount, resumeTime: infinity}
}

func (s *schedule) getFailover() uint64 {
	switch {
	case s.failoverEndIndex == 0:
		return 0
	case s.gatewayIndex < s.failoverEndIndex:
		return failoverInProgress
	}
	return failoverComplete
}

func (s *schedule) skipsBackoff() bool {
	return s.failoverEndIndex > 0 && s.gatewayIndex < s.failoverEndIndex+extraFailoverAttemptCount
}

func (s *schedule) endRound() {
	s.state, s.openAttempts, s.lastAttempt, s.isInGrace = waiting, nil, nil, false
}

func (s *schedule) removeAttempt(a *attempt) {
	s.openAttempts = slices.DeleteFunc(s.openAttempts, func(each *attempt) bool { return each == a })
}

// udpObservation is what the device last learned about its network. The zero value means nothing.
type udpObservation struct{ expiryTime, blockedSeconds float64 }

type retryParameters struct{ initialBackoffMs, maxBackoffMs, marginMs uint64 }

type scheduler struct {
	now                                                       float64 // The caller sets it before each call.
	drawFraction                                              func() float64
	schedules                                                 [3]schedule
	isInSession, hasSessionSync, mayRetryEarly, hasSlate      bool
	isTokenRefused                                            bool // Only the vectors set it.
	freeProbeCount                                            int
	quietSeconds, quietUntil, probeTime                       float64
	initialBackoff, maxBackoff, margin                        float64
	roundTripSeconds                                          float64
	hasRoundTrip                                              bool
	udp                                                       udpObservation
	hasRetryURL                                               func(gatewayIndex int) bool
	retryCheckTime, syncTime                                  float64
	isRetryURLVerified, isRetryURLInDoubt, isRetryURLRejected bool
}

func newScheduler(drawFraction func() float64, quietSeconds float64) scheduler {
	s := scheduler{
		drawFraction: drawFraction, quietSeconds: quietSeconds, quietUntil: -infinity, probeTime: infinity, syncTime: -infinity,
		mayRetryEarly: true, freeProbeCount: freeProbeCount, roundTripSeconds: 0.25, retryCheckTime: firstCheckDelaySeconds,
	}
	for index := range s.schedules {
		s.schedules[index] = schedule{requestType: requestType(index), dueTime: -infinity}
		s.schedules[index].clearFailures()
	}
	s.setParameters(retryParameters{})
	return s
}

func (s *scheduler) getDueTime() float64 {
	dueTime := infinity
	for index := range s.schedules {
		dueTime = min(dueTime, s.getEventTime(&s.schedules[index]))
	}
	return dueTime
}

func (s *scheduler) isOpen(a *attempt) bool {
	return slices.Contains(s.schedules[a.requestType].openAttempts, a)
}

func (s *scheduler) startSession() {
	s.isInSession, s.hasSessionSync, s.freeProbeCount = true, false, freeProbeCount
	s.schedules[syncRequest].budget.attemptCount = initialBudgetCount
	if syncs := &s.schedules[syncRequest]; syncs.state == waiting && syncs.dueTime <= s.now {
		syncs.dueTime, syncs.gatewayIndex, syncs.failoverEndIndex, s.isRetryURLInDoubt = s.now, 0, 0, false
		syncs.clearFailures()
	}
}

func (s *scheduler) endSession() {
	syncs := &s.schedules[syncRequest]
	isSilent := s.isBudgetLimited() && syncs.budget.attemptCount <= 2 && !syncs.budget.wasDeferred
	s.isInSession, s.quietUntil = false, s.now+s.quietSeconds
	syncs.dueTime = min(syncs.dueTime, syncs.budget.resumeTime)
	if isSilent && s.now < s.udp.expiryTime && s.udp.blockedSeconds == 0 {
		s.udp, s.freeProbeCount = udpObservation{expiryTime: -infinity}, 0
	}
}

func (s *scheduler) request(t requestType) {
	each := &s.schedules[t]
	if !s.isNeeded(each) {
		each.dueTime = max(each.dueTime, s.now)
		if each.failoverEndIndex > 0 {
			each.clearFailures()
			each.failoverEndIndex = 0
		}
	}
	each.isRequested = true
}

func (s *scheduler) expireSyncTimer() {
	if syncs := &s.schedules[syncRequest]; syncs.state == waiting && syncs.failureCount == 0 {
		syncs.dueTime = min(syncs.dueTime, s.now)
	}
}

func (s *scheduler) cancel(t requestType) {
	s.schedules[t].isRequested = false
	s.schedules[t].endRound()
}

// poll applies the timeouts that have expired, and returns an attempt to transmit now, or nil.
func (s *scheduler) poll(hasTicket, hasSlate bool) *attempt {
	s.hasSlate = hasSlate
	for index := range s.schedules {
		each := &s.schedules[index]
		for dueTime := s.getEventTime(each); dueTime <= s.now; dueTime = s.getEventTime(each) {
			if each.state == waiting {
				each.dueTime = s.drawBackoffEnd(each, hasSlate)
				if each.deadline = each.dueTime; each.skipsBackoff() {
					each.dueTime = s.now
				}
				return s.startRound(each, dueTime, hasTicket, hasSlate)
			}
			if each.deadline <= s.now {
				s.failRound(each)
			} else if a := s.continueRound(each, dueTime, hasTicket, hasSlate); a != nil {
				return a
			}
		}
	}
	return nil
}

func (s *scheduler) recordProgress(a *attempt, mustRetransmit, isRestart bool) {
	a.hasPart = a.hasPart || !isRestart
	each := &s.schedules[a.requestType]
	if !isRestart && a.route != probeRoute {
		each.budget.attemptCount = refilledBudgetCount
	}
	if !a.hasProgress && a.requestType == syncRequest && a.startTime >= s.quietUntil {
		elapsedSeconds, lateSeconds := s.now-a.startTime, s.getLateSeconds(a.route)
		a.isTimely = elapsedSeconds <= lateSeconds
		s.addRoundTrip(min(elapsedSeconds, lateSeconds))
	}
	a.hasProgress, each.state, each.lateTime = true, receiving, infinity
	each.removeAttempt(a)
	each.openAttempts = append(each.openAttempts, a)
	if a.route != datagramRoute {
		each.deadline = s.now + 10
		return
	}
	if a.requestType == syncRequest {
		s.udp = udpObservation{expiryTime: s.now + udpWorkingSeconds}
	}
	a.mustRetransmit = mustRetransmit
	if each.lateTime = s.getRetransmissionTime(a); mustRetransmit {
		each.lateTime = s.now
	}
	s.extendDeadline(each, a)
}

func (s *scheduler) addRoundTrip(seconds float64) {
	if s.hasRoundTrip {
		seconds = (s.roundTripSeconds + seconds) / 2
	}
	s.roundTripSeconds, s.hasRoundTrip = seconds, true
}

func (s *scheduler) recordSuccess(a *attempt) {
	s.cancel(a.requestType)
	each := &s.schedules[a.requestType]
	each.clearFailures()
	each.gatewayIndex, each.needsHTTPS, each.dueTime = a.gatewayIndex, false, s.now
	s.isRetryURLVerified = s.isRetryURLVerified || a.usesRetryURL || s.isRetryURLInDoubt && a.route == datagramRoute
	s.isRetryURLInDoubt, s.isRetryURLRejected = false, false
}

func (s *scheduler) recordSyncSuccess(a *attempt, intervalSeconds float64, parameters retryParameters) {
	syncs := &s.schedules[syncRequest]
	delaySeconds := 0.0
	if s.hasSessionSync && syncs.failureCount > 0 {
		delaySeconds = a.startTime - syncs.firstRoundTime
	}
	s.mayRetryEarly, s.hasSessionSync = a == syncs.lastAttempt && a.isTimely, true
	s.setParameters(parameters)
	s.probeTime, s.syncTime = infinity, s.now
	if a.route == probeRoute {
		seconds := min(max(8*s.udp.blockedSeconds, 300), 86400)
		s.udp, s.freeProbeCount = udpObservation{s.now + seconds, seconds}, freeProbeCount
		if a.usesRetryURL {
			s.udp = udpObservation{expiryTime: -infinity}
		}
	}
	s.recordSuccess(a)
	startTime := max(s.now, s.quietUntil)
	for index := range s.schedules {
		each := &s.schedules[index]
		if each.gatewayIndex, each.failoverEndIndex = 0, 0; !each.isRequested {
			each.dueTime = max(each.dueTime, startTime+s.quietSeconds)
		}
	}
	meanSeconds, jitterFactor := min(max(intervalSeconds, 1), 3600), s.drawUniform(1-syncJitterFraction, 1+syncJitterFraction)
	syncs.dueTime = startTime + meanSeconds*max(jitterFactor-math.Mod(delaySeconds/meanSeconds, 1), minIntervalFraction)
}

func (s *scheduler) recordFailure(a *attempt, retryAfterSeconds float64) {
	each := &s.schedules[a.requestType]
	if a == each.openAttempts[len(each.openAttempts)-1] {
		each.state, each.lateTime = sent, infinity
		if (a.isFirst() || a.route == datagramRoute) && retryAfterSeconds == retryAtOnce && a == each.lastAttempt {
			each.lateTime = s.now
		}
	}
	each.openAttempts = slices.DeleteFunc(each.openAttempts, func(other *attempt) bool { return other == a || other.hasTimedOut })
	s.isRetryURLRejected = s.isRetryURLRejected || a.usesRetryURL && !a.isLate
	if a.route == probeRoute {
		s.freeProbeCount = 0
	}
	if s.hasSessionSync && s.isInSession && a.kind == delayedSyncKind && !s.isTokenRefused {
		retryAfterSeconds = min(retryAfterSeconds, maxScrollingDeferralSeconds)
	}
	s.recordEvidence(each, a, retryAfterSeconds)
	if retryAfterSeconds != retryAtOnce {
		if a.route == datagramRoute && a.requestType == syncRequest {
			s.probeTime = infinity
		}
		each.dueTime = max(each.dueTime, s.now+min(max(retryAfterSeconds, 0.25), 3600)*s.drawUniform(1, 1.5))
	}
	if len(each.openAttempts) == 0 && each.lateTime == infinity {
		s.failRound(each)
	}
}

func (s *scheduler) recordIsolation(a *attempt, gatewayCount int) {
	if syncs := &s.schedules[syncRequest]; a.requestType == syncRequest && syncs.failoverEndIndex == 0 {
		syncs.failoverEndIndex = syncs.gatewayIndex + max(gatewayCount, minFailoverAttemptCount)
		syncs.needsHTTPS, syncs.dueTime = syncs.needsHTTPS || a.route == probeRoute, s.now
	}
	s.recordFailure(a, retryAtOnce)
}

func (s *scheduler) requireHTTPS(a *attempt) {
	each := &s.schedules[a.requestType]
	each.endRound()
	each.needsHTTPS, each.gatewayIndex, each.dueTime = true, a.gatewayIndex, s.now
}

func (s *scheduler) startRound(each *schedule, dueTime float64, hasTicket, hasSlate bool) *attempt {
	if each.budget.resumeTime = infinity; each.failureCount == 0 {
		each.firstRoundTime = s.now
	}
	seconds := s.now - s.retryCheckTime
	isDue := seconds < -2*checkIntervalSeconds || seconds >= checkIntervalSeconds || each.requestType == uploadRequest && seconds >= 0
	if isDue && !s.isRetryURLVerified && !s.isRetryURLInDoubt && each.failureCount == 0 && s.hasRetryURL(each.gatewayIndex) &&
		(each.requestType == uploadRequest || s.getKind(each, hasSlate) == refreshSyncKind) {
		a := s.startAttempt(each, httpsRoute, dueTime, hasSlate)
		a.usesRetryURL, s.retryCheckTime = true, s.now+checkIntervalSeconds
		return a
	}
	a := s.startAttempt(each, s.selectRoute(each, hasTicket), dueTime, hasSlate)
	if each.requestType == uploadRequest && each.failureCount+s.schedules[syncRequest].failureCount == 0 && math.Abs(s.now-s.syncTime) > maxListAgeSeconds {
		a.hasOldList, each.lateTime = true, s.now+s.getLateSeconds(a.route)+fullBatchSeconds
	}
	return a
}

func (s *scheduler) selectRetryURL(gatewayIndex int) bool {
	isSelected := (s.isRetryURLVerified || s.isRetryURLInDoubt) && !s.isRetryURLRejected && s.hasRetryURL(gatewayIndex)
	if s.isRetryURLRejected = false; isSelected {
		s.isRetryURLVerified, s.isRetryURLInDoubt = false, true
	}
	return isSelected
}

func (s *scheduler) continueRound(each *schedule, dueTime float64, hasTicket, hasSlate bool) *attempt {
	last, isSync := each.lastAttempt, each.requestType == syncRequest
	each.lateTime = infinity
	if each.state == receiving {
		if a := each.openAttempts[len(each.openAttempts)-1]; a.retransmissionCount < maxRetransmissionCount {
			a.retransmissionCount++
			if !a.mustRetransmit {
				a.timeoutCount++
			}
			a.mustRetransmit = false
			each.lateTime = s.getRetransmissionTime(a)
			each.deadline = max(each.deadline, each.lateTime+s.margin)
			return a
		} else if a.hasPart {
			s.udp = udpObservation{expiryTime: -infinity}
		}
	}
	if s.isNeeded(each) {
		wasLate := last.isLate
		hasUntriedGateway := last.failureCount > 0 && each.gatewayIndex+1 < each.failoverEndIndex
		if last.isLate = true; hasUntriedGateway || last.isFirst() && (wasLate || last.usesRetryURL || last.hasOldList || len(each.openAttempts) == 0 || isSync && s.mayRetryEarly) {
			s.mayRetryEarly = s.mayRetryEarly && !isSync
			each.gatewayIndex++
			return s.startAttempt(each, s.selectRoute(each, hasTicket), dueTime, hasSlate)
		}
		if last.isFirst() && isSync && last.route == httpsRoute {
			each.lateTime = s.now + 1
		}
		isWorking := s.now < s.udp.expiryTime && s.udp.blockedSeconds == 0
		isFree := s.freeProbeCount > 0 && !isWorking && !(isSync && each.failureCount < probelessRoundCount && s.isBudgetLimited())
		isBudgetLow := each.budget.attemptCount == 1 && s.isBudgetLimited()
		if last.route == datagramRoute && (isFree || isSync && (isBudgetLow || s.probeTime <= dueTime)) {
			s.freeProbeCount--
			s.probeTime = s.drawProbeTime()
			return s.startAttempt(each, probeRoute, dueTime, hasSlate)
		}
	}
	if len(each.openAttempts) == 0 {
		s.failRound(each)
	}
	return nil
}

func (s *scheduler) startAttempt(each *schedule, r route, dueTime float64, hasSlate bool) *attempt {
	a := &attempt{
		requestType: each.requestType, route: r, kind: s.getKind(each, hasSlate), gatewayIndex: each.gatewayIndex,
		failureCount: each.failureCount, failover: each.getFailover(), dueTime: dueTime, startTime: s.now,
		usesRetryURL: r != datagramRoute && s.isBacklog(each, hasSlate) && s.selectRetryURL(each.gatewayIndex),
	}
	each.lateTime = s.now + s.getLateSeconds(r)
	if each.lastAttempt != nil {
		a.index = each.lastAttempt.index + 1
		each.lateTime -= 0.75 * s.margin
	}
	if a.requestType == uploadRequest {
		each.lateTime++
	}
	if r != probeRoute {
		each.budget.attemptCount--
	}
	each.state, each.lastAttempt, each.openAttempts = sent, a, append(each.openAttempts, a)
	s.extendDeadline(each, a)
	if r == datagramRoute && a.requestType == syncRequest && s.probeTime == infinity {
		s.probeTime = s.drawProbeTime()
	}
	return a
}

func (s *scheduler) extendDeadline(each *schedule, a *attempt) {
	seconds := 1.0
	if a.usesRetryURL && each.budget.waitCount > 0 {
		seconds = retryURLTimeoutSeconds
	} else if a.route != datagramRoute && a.requestType == uploadRequest {
		seconds = 3 * float64(min(each.failureCount/3+1, 10))
	} else if a.route != datagramRoute {
		seconds = 3 * float64(min(each.failureCount+1, 10))
	} else if a.requestType == uploadRequest {
		seconds = 2
	}
	each.deadline = max(each.deadline, s.now+s.getLateSeconds(a.route)+seconds)
}

func (s *scheduler) recordEvidence(each *schedule, a *attempt, retryAfterSeconds float64) {
	budget := &each.budget
	switch {
	case retryAfterSeconds == retryAtOnce && a.startTime <= s.now-minShedSeconds && !a.hasPart && a.route != datagramRoute:
		if a.startTime > s.now-maxShedSeconds {
			budget.wasShed, budget.attemptCount = true, 0
		}
	case retryAfterSeconds == retryAtOnce:
		budget.attemptCount = refilledBudgetCount
	case retryAfterSeconds > maxBriefRefusalSeconds:
		budget.wasDeferred, budget.attemptCount = true, 1
	case retryAfterSeconds > 0 && a.requestType == syncRequest && s.isInSession &&
		budget.backoffOffset < each.failureCount+restartedRoundCount && each.failureCount < maxRestartRoundCount:
		budget.backoffOffset, each.dueTime = each.failureCount+restartedRoundCount, min(each.dueTime, s.now+s.initialBackoff)
	}
	if each.isInGrace {
		each.deadline = s.now
	}
}

func (s *scheduler) isBudgetLimited() bool {
	return s.hasSlate && s.isInSession && !s.hasSessionSync && s.schedules[syncRequest].failoverEndIndex == 0
}

func (s *scheduler) isBudgetSpent() bool {
	return s.isBudgetLimited() && s.schedules[syncRequest].budget.attemptCount <= 0
}

func (s *scheduler) startBudgetWait(each *schedule) {
	budget := &each.budget
	maxSeconds := min(math.Ldexp(firstBudgetWaitSeconds, budget.waitCount), maxBudgetWaitSeconds)
	if budget.wasShed && s.isRetryURLInDoubt && budget.waitCount == 1 {
		maxSeconds = firstBudgetWaitSeconds
	} else if budget.wasShed {
		maxSeconds = maxBudgetWaitSeconds
	}
	now := s.now
	if each.isInGrace && !budget.wasShed {
		now -= graceSeconds
	}
	budget.resumeTime = max(each.dueTime, now+minBudgetWaitSeconds)
	each.dueTime = max(each.dueTime, now+s.drawUniform(minBudgetWaitSeconds, maxSeconds))
	budget.waitCount++
	budget.attemptCount, budget.backoffOffset = 1, each.failureCount+1
}

func (s *scheduler) failRound(each *schedule) {
	if each.requestType == syncRequest && s.isBudgetSpent() {
		if slices.ContainsFunc(each.openAttempts, func(a *attempt) bool { return !a.usesRetryURL }) && !each.isInGrace {
			each.state, each.isInGrace, each.lateTime, each.deadline = sent, true, infinity, s.now+graceSeconds
			return
		}
		s.startBudgetWait(each)
	}
	isContinued := each.dueTime <= s.now && each.requestType == syncRequest && s.isNeeded(each) && s.isBudgetLimited()
	kept := slices.DeleteFunc(each.openAttempts, func(a *attempt) bool { return !isContinued || a.route != datagramRoute || a.hasPart })
	for _, a := range kept {
		a.hasTimedOut = true
	}
	each.endRound()
	each.dueTime, each.openAttempts = max(each.dueTime, s.now), kept
	if each.failureCount == 0 || !each.skipsBackoff() {
		each.failureCount++
	}
	each.gatewayIndex++
	isOverloaded := each.budget.wasShed || each.budget.wasDeferred
	if isOverloaded && each.requestType == syncRequest && each.failoverEndIndex == 0 && each.gatewayIndex == appURLIndex {
		each.gatewayIndex++
	}
	maxRoundCount := maxBackgroundRoundCount
	if each.requestType == uploadRequest && s.schedules[syncRequest].budget.waitCount > 0 {
		maxRoundCount = 1
	} else if each.requestType == uploadRequest {
		maxRoundCount = maxUploadRoundCount
	}
	each.isRequested = each.isRequested && each.failureCount < maxRoundCount
}

func (s *scheduler) isBacklog(each *schedule, hasSlate bool) bool {
	if each.requestType == uploadRequest {
		return each.failureCount > 0 && each.failureCount < maxUploadRoundCount
	}
	hasPriority := (!hasSlate || s.hasSessionSync && s.isInSession) && !each.hasYieldedPriority()
	isMainURLRound := each.failureCount%mainURLRoundInterval == 0 || each.budget.waitCount > 0 && each.budget.waitCount%2 == 0
	isMainURLRound = isMainURLRound || each.budget.attemptCount == 3 && s.isBudgetLimited()
	return each.requestType == syncRequest && !isMainURLRound && !hasPriority
}

func (s *scheduler) selectRoute(each *schedule, hasTicket bool) route {
	isBlocked := s.now < s.udp.expiryTime && s.udp.blockedSeconds > 0
	if hasTicket && !each.needsHTTPS && each.requestType != packRequest && !isBlocked {
		return datagramRoute
	}
	return httpsRoute
}

func (s *scheduler) getKind(each *schedule, hasSlate bool) requestKind {
	isDelayed := each.failureCount > 0
	if s.hasSessionSync {
		isDelayed = each.hasYieldedPriority()
	}
	switch {
	case each.requestType != syncRequest:
		return uploadKind
	case !hasSlate:
		return firstSlateSyncKind
	case isDelayed || len(each.openAttempts) > 0 || !s.isInSession:
		return delayedSyncKind
	case s.hasSessionSync:
		return refreshSyncKind
	}
	return openingSyncKind
}

func (s *scheduler) setParameters(parameters retryParameters) {
	clampSeconds := func(ms, defaultMs, minMs, maxMs uint64) float64 {
		if ms == 0 {
			ms = defaultMs
		}
		return float64(min(max(ms, minMs), maxMs)) / 1000
	}
	s.initialBackoff = clampSeconds(parameters.initialBackoffMs, 1000, 250, 30_000)
	s.maxBackoff = clampSeconds(parameters.maxBackoffMs, 30_000, 4000, 300_000)
	s.margin = clampSeconds(parameters.marginMs, 40, 20, 2000)
}

func (s *scheduler) isNeeded(each *schedule) bool {
	return (each.isRequested || each.requestType == syncRequest && s.isInSession) && !each.isPaused
}

func (s *scheduler) getEventTime(each *schedule) float64 {
	if each.state != waiting {
		return max(min(each.lateTime, each.deadline), s.quietUntil)
	}
	if s.isNeeded(each) {
		return max(each.dueTime, s.quietUntil)
	}
	return infinity
}

func (s *scheduler) getLateSeconds(r route) float64 {
	if r == datagramRoute {
		return 1.5*s.roundTripSeconds + s.margin
	}
	return 3*s.roundTripSeconds + s.margin
}

func (s *scheduler) getRetransmissionTime(a *attempt) float64 {
	return s.now + math.Ldexp(s.roundTripSeconds+s.margin, a.timeoutCount)
}

func (s *scheduler) drawBackoffEnd(each *schedule, hasSlate bool) float64 {
	factor, maxSeconds := 3.0, s.maxBackoff
	if each.requestType == uploadRequest {
		factor, maxSeconds = 1.5, maxSeconds/3
	} else if each.requestType == syncRequest && !hasSlate && !(each.budget.wasShed && each.failureCount >= overdueRoundCount) {
		maxSeconds = 4
	}
	seconds := s.initialBackoff * math.Pow(factor, float64(max(each.failureCount-each.budget.backoffOffset, 0)))
	if each.requestType == syncRequest && each.budget.attemptCount <= 3 && s.isBudgetLimited() {
		if each.budget.attemptCount > 1 {
			return s.now + float64(4-each.budget.attemptCount)*s.drawUniform(9, 13)
		}
		seconds = s.initialBackoff
	}
	return s.now + min(seconds, maxSeconds)*s.drawUniform(1.0/3, 1)
}

func (s *scheduler) drawProbeTime() float64 {
	if s.hasSessionSync {
		return s.now + s.drawUniform(5, 60)
	}
	if budget := &s.schedules[syncRequest].budget; s.isBudgetLimited() && (budget.wasShed || budget.wasDeferred || budget.waitCount == 0) {
		return s.now + s.drawUniform(160, 1920)
	}
	return s.now + s.drawUniform(20, 240)
}

func (s *scheduler) drawUniform(low, high float64) float64 { return low + (high-low)*s.drawFraction() }
