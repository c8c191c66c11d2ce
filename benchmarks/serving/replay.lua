-- wrk script: posts the bodies of a file in turn. Each body is preceded by its length as two bytes.
-- Arguments: the file, and optionally "close" for a new connection with every request.
local thread_count = 0
local requests, index = {}, 0

function setup(thread)
  thread:set("thread_index", thread_count)
  thread_count = thread_count + 1
end

function init(arguments)
  local content = assert(io.open(arguments[1], "rb")):read("*a")
  local headers = { ["Content-Type"] = "application/x-splitrank", ["Connection"] = arguments[2] }
  local offset = 1
  while offset < #content do
    local low, high = content:byte(offset, offset + 1)
    local body_end = offset + 1 + low + 256 * high
    requests[#requests + 1] = wrk.format("POST", nil, headers, content:sub(offset + 2, body_end))
    offset = body_end + 1
  end
  index = (thread_index * 7919 * 13) % #requests
end

local delay_ms = tonumber(os.getenv("REPLAY_DELAY_MS") or "0") -- The mean, before each request.
if delay_ms > 0 then
  function delay() return math.random(0, 2 * delay_ms) end
end

function request()
  index = index % #requests + 1
  return requests[index]
end

function done(summary, latency)
  local errors = summary.errors
  io.write(string.format(
    '{"request_count": %d, "byte_count": %d, "refusal_count": %d, "error_count": %d, "p99_us": %d, "seconds": %f}\n',
    summary.requests, summary.bytes, errors.status, errors.connect + errors.write + errors.timeout,
    latency:percentile(99), summary.duration / 1e6))
end
