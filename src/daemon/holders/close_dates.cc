#include "daemon/holders/close_dates.h"

#include <mutex>
#include <vector>

#include "daemon/holders/tracers.h"
#include "platform/clock.h"

namespace tenure::close_dates {
namespace {

using namespace bpf;
using namespace tracers;

constexpr std::string_view kName = "tenure_closings";
// Linux skips a program while a preempted task is inside it on the same CPU. Any one copy will do.
constexpr size_t kCopies = 3;
constexpr uint32_t kMostSpares = 64 << 10;

// A daemon's spare date is under the cookie, and the tracer's under its complement, so neither
// overwrites the other's. No socket has this cookie.
constexpr uint64_t kHasCaughtUp = 0;

// The tracer's stack.
constexpr int16_t kDaemonsKey = -8;
constexpr int16_t kTracersKey = -16;
constexpr int16_t kNow = -24;

Code pass_map(const FileDescriptor& map) {
  return {{BPF_DW, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, map.get()}, {}};
}

Code point_to(uint8_t target, int16_t place) {
  return {{kCopy, target, BPF_REG_10, 0, 0}, {kAdd, target, 0, 0, place}};
}

// A socket that is connected again must not keep its old date.
//
// if (the new state is CLOSING) return;
// delete spares[cookie], spares[~cookie];
// if (it is neither FIN_WAIT1 nor LAST_ACK) delete dates[socket];
// else dates[socket] = now, or if there is no memory for that, spares[~cookie] = now;
Code date_closes(const FileDescriptor& dates, const FileDescriptor& spares) {
  constexpr uint8_t kSocket = BPF_REG_6;
  constexpr uint8_t kState = BPF_REG_7;
  constexpr uint8_t kDate = BPF_REG_8;
  constexpr uint8_t kSkipIf = BPF_JMP | BPF_JEQ;
  const auto on_spare = [&](int16_t key, bpf_func_id function) {
    return joined({pass_map(spares), point_to(BPF_REG_2, key), {{kCall, 0, 0, 0, function}}});
  };
  const auto on_date = [&](bpf_func_id function) {
    return joined(
        {pass_map(dates), {{kCopy, BPF_REG_2, kSocket, 0, 0}, {kCall, 0, 0, 0, function}}});
  };
  const Code put_spare = joined({{{kCall, 0, 0, 0, BPF_FUNC_ktime_get_ns},
                                  {kStore64, BPF_REG_10, BPF_REG_0, kNow, 0},
                                  {kSet, BPF_REG_4, 0, 0, BPF_ANY}},
                                 point_to(BPF_REG_3, kNow),
                                 on_spare(kTracersKey, BPF_FUNC_map_update_elem),
                                 finish()});
  const Code forget = joined({on_date(BPF_FUNC_sk_storage_delete), finish()});
  const auto past_forget = static_cast<int16_t>(forget.size());
  const auto past_finish = static_cast<int16_t>(finish().size());
  return joined({{{kLoad64, kSocket, BPF_REG_1, 0, 0},
                  {kLoad64, kState, BPF_REG_1, 16, 0},
                  {kSkipUnless, kState, 0, past_finish, BPF_TCP_CLOSING}},
                 finish(),
                 {{kCopy, BPF_REG_1, kSocket, 0, 0},
                  {kCall, 0, 0, 0, BPF_FUNC_get_socket_cookie},
                  {kStore64, BPF_REG_10, BPF_REG_0, kDaemonsKey, 0},
                  {BPF_ALU64 | BPF_XOR, BPF_REG_0, 0, 0, -1},
                  {kStore64, BPF_REG_10, BPF_REG_0, kTracersKey, 0}},
                 on_spare(kDaemonsKey, BPF_FUNC_map_delete_elem),
                 on_spare(kTracersKey, BPF_FUNC_map_delete_elem),
                 {{kSkipIf, kState, 0, static_cast<int16_t>(past_forget + 1), BPF_TCP_FIN_WAIT1},
                  {kSkipIf, kState, 0, past_forget, BPF_TCP_LAST_ACK}},
                 forget,
                 {{kSet, BPF_REG_3, 0, 0, 0}, {kSet, BPF_REG_4, 0, 0, BPF_SK_STORAGE_GET_F_CREATE}},
                 on_date(BPF_FUNC_sk_storage_get),
                 {{kCopy, kDate, BPF_REG_0, 0, 0}},
                 if_null(kDate, put_spare),
                 {{kCall, 0, 0, 0, BPF_FUNC_ktime_get_ns}, {kStore64, kDate, BPF_REG_0, 0, 0}},
                 finish()});
}

FileDescriptor make_spares() {
  return FileDescriptor(call(BPF_MAP_CREATE, [](bpf_attr& request) {
    request.map_type = BPF_MAP_TYPE_HASH;
    request.key_size = request.value_size = sizeof(uint64_t);
    request.max_entries = kMostSpares;
    request.map_flags = BPF_F_NO_PREALLOC;
  }));
}

// Of daemons that do this at once, all keep the one that was attached first.
Attached find_or_start() {
  Attached found = find_oldest(kName);
  if (found.links.empty()) {
    const FileDescriptor dates = make_storage(BPF_MAP_TYPE_SK_STORAGE, sizeof(uint64_t));
    const FileDescriptor spares = make_spares();
    if (!dates || !spares) return found;
    const uint32_t hook = kernel_ids_of({"btf_trace_inet_sock_set_state"})[0];
    std::array<FileDescriptor, kCopies> links;
    for (FileDescriptor& link : links) link = attach(date_closes(dates, spares), hook, kName);
    found = find_oldest(kName);
  }
  pin(kName, found.links);
  return found;
}

// It keeps the links, in case the pin has failed. Threads may outlast main().
const Attached& tracer() {
  static const auto& kTracer = *new Attached(find_or_start());
  return kTracer;
}

const FileDescriptor& spares() { return tracer().maps[0]; }

// 0 if there is none.
uint64_t read_spare(uint64_t key) {
  uint64_t nanoseconds = 0;
  return on_entry(BPF_MAP_LOOKUP_ELEM, spares(), &key, &nanoseconds) == 0 ? nanoseconds : 0;
}

bool write_spare(uint64_t key, uint64_t nanoseconds, uint64_t condition) {
  return on_entry(BPF_MAP_UPDATE_ELEM, spares(), &key, &nanoseconds, condition) == 0;
}

}  // namespace

const FileDescriptor& map() { return tracer().maps[1]; }

std::optional<Duration> spare_date_of(uint64_t cookie) {
  if (!spares()) return std::nullopt;
  for (const uint64_t key : {~cookie, cookie}) {
    if (const uint64_t nanoseconds = read_spare(key); nanoseconds != 0)
      return Duration(nanoseconds / 1000);
  }
  return std::nullopt;
}

// A socket that was only shut down may have been connected again since it was listed. So each gets
// an empty entry, and is listed again. If the entry outlasts that, the socket is still closed.
Result<> date(const Cookies& undated, const std::function<Result<Cookies>()>& list_closed) {
  if (!spares()) return {};
  static std::mutex& mutex = *new std::mutex;
  const std::scoped_lock lock(mutex);
  std::vector<uint64_t> entered;
  for (const uint64_t cookie : undated) {
    if (read_spare(cookie) == 0 && write_spare(cookie, 0, BPF_ANY)) entered.push_back(cookie);
  }
  if (entered.empty()) return {};
  const Result<Cookies> closed = list_closed();
  const std::chrono::nanoseconds now = read_clock(CLOCK_MONOTONIC);
  for (const uint64_t cookie : entered) {
    if (closed && closed->contains(cookie)) {
      write_spare(cookie, now.count(), BPF_EXIST);
    } else {
      on_entry(BPF_MAP_DELETE_ELEM, spares(), &cookie, nullptr);
    }
  }
  return closed.map([](const Cookies&) {});
}

void catch_up(const std::function<Result<>()>& date_all) {
  if (spares() && read_spare(kHasCaughtUp) == 0 && date_all())
    write_spare(kHasCaughtUp, 1, BPF_ANY);
}

}  // namespace tenure::close_dates
