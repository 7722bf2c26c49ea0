#include "protocol/io/channel.h"

#include <algorithm>

#include "base/backoff.h"
#include "protocol/io/drain_check.h"

namespace tenure {
namespace {

// A request is overdue after this and a few of the disk's usual delays. A large one gets longer,
// as an array may serve small ones first.
constexpr Duration kPatience = 500ms;
constexpr int kPatienceInDelays = 4;
constexpr Duration kPatienceWithLarge = 2s;
constexpr Duration kPatiencePerSector = 30ms;
// An overdue request is lost once this many others, sent one after another, have overtaken it.
// In a long queue that is served in no order, a few do so by chance.
constexpr int kProofOfLoss = 5;
constexpr int kProofOfLossIfSlow = 12;
constexpr Duration kOvertakeEvery = 200ms;
// A stalled disk must serve these before the renewals, so they thin out.
constexpr Duration kFirstSilence = 1s;
constexpr Duration kLongestSilence = 4s;
// Bounds what piles up on a disk that never answers.
constexpr Duration kLeastGiveUp = 30s;
constexpr Duration kHungWrite = 5s;
constexpr Duration kTestWritesEvery = 20s;
constexpr Duration kTimePulsesAfter = 4500ms;
constexpr int kFlappingBouts = 3;

bool is_probe(Range range) { return Layout::scratch().contains(range.first); }

// An answer that has waited through a freeze of this host says nothing of the disk's pace.
bool is_timed(Scheduler& scheduler, Time sent, Time now) {
  return sent >= scheduler.woke(now) || !scheduler.defends("a-freeze-times-no-disk");
}

Task<> run_after(Task<bool> wait, std::function<void()> action) {
  co_await wait;
  action();
}

}  // namespace

Channel::Channel(Scheduler& scheduler, Disk& disk, WriteGate& gate, Signal& changed)
    : scheduler_(scheduler),
      disk_(disk),
      gate_(gate),
      changed_(changed),
      failed_reads_(scheduler, disk, queue_, std::bind_front(&Channel::read, this)) {
  tasks_.spawn(keep_finding_losses());
  tasks_.spawn(keep_testing_writes());
}

void Channel::read(Range range, Lane lane, std::function<void(Result<Buffer>)> done) {
  if (!failed_reads_.has_unreadable(range) || is_unreadable(range))
    return send_read(range, lane, std::move(done));
  struct Whole {
    Result<Bytes> bytes;
    size_t pending;
  };
  const std::vector<Range> parts = failed_reads_.readable_parts(range);
  const auto whole =
      std::make_shared<Whole>(Bytes(range.count * kSectorBytes, kUnreadableByte), parts.size());
  for (const Range part : parts) {
    send_read(part, lane, [=](const Result<Buffer>& data) {
      if (!data) whole->bytes = tl::make_unexpected(data.error());
      if (whole->bytes)
        std::ranges::copy(**data, &(*whole->bytes)[(part.first - range.first) * kSectorBytes]);
      if (--whole->pending > 0) return;
      done(whole->bytes.map(
          [](Bytes& bytes) -> Buffer { return std::make_shared<const Bytes>(std::move(bytes)); }));
    });
  }
}

void Channel::send_read(Range range, Lane lane, std::function<void(Result<Buffer>)> done) {
  const uint64_t number = begin(range, lane, false);
  disk_.read(range.first, range.count, [this, number, done = std::move(done)](Result<Buffer> data) {
    end(number, data ? nullptr : &data.error());
    done(std::move(data));
  });
}

void Channel::write(const Extent& extent, Lane lane, std::function<void(bool)> done) {
  const Range range = range_of(extent);
  const uint64_t number = begin(range, lane, true);
  disk_.write(extent.first, extent.data, [=, this, done = std::move(done)](Result<> result) {
    end(number, result ? nullptr : &result.error());
    // An error reply does not end a write: only an abort and then a drain check do.
    if (!result && !is_probe(range) && number > doomed_up_to_) abort();
    done(result.has_value());
  });
}

void Channel::abort() {
  doomed_up_to_ = requests_;
  disk_.abort();
}

bool Channel::is_writing(Range range) const {
  return std::ranges::any_of(in_flight_, [range](const auto& numbered) {
    const Request& request = numbered.second;
    return request.write && !is_probe(request.range) && request.range.overlaps(range);
  });
}

bool Channel::is_stuck_writing(Range range) const {
  return std::any_of(in_flight_.begin(), in_flight_.upper_bound(doomed_up_to_),
                     [range](const auto& numbered) {
                       return numbered.second.write && numbered.second.range.overlaps(range);
                     });
}

Duration Channel::delay() const {
  if (in_flight_.empty()) return latency_;
  return std::max(latency_, scheduler_.now() - in_flight_.begin()->second.sent);
}

Duration Channel::longest_wait() const {
  if (in_flight_.empty()) return 0us;
  const Time sent = std::min(write_given_up_, in_flight_.begin()->second.sent);
  return awake_since(sent);
}

Duration Channel::silence() const {
  if (in_flight_.empty()) return 0us;
  const Time sent = std::min(given_up_, in_flight_.begin()->second.sent);
  return awake_since(std::max(last_answer_, sent));
}

void Channel::note_disconnection() {
  ++traffic_.disconnections;
  failed_reads_.forget();
}

std::optional<Fault> Channel::fault() const {
  if (std::optional<Fault> fault = present_fault()) return fault;
  if (bouts_ < kFlappingBouts || scheduler_.now() >= last_failure_ + longest_stall_)
    return std::nullopt;
  return Fault{"requests fail now and then: " + last_error_};
}

// The worst.
std::optional<Fault> Channel::present_fault() const {
  std::optional<Fault> worst;
  for (std::optional<Fault> fault :
       {failed_writes_.fault(), failed_reads_.fault(), hung_writes()}) {
    if (fault && (!worst || fault->disables > worst->disables)) worst = std::move(fault);
  }
  return worst;
}

std::optional<Fault> Channel::hung_writes() const {
  for (const auto& [number, request] : in_flight_) {
    if (!request.write) continue;
    const Duration hung = awake_since(std::max(request.sent, last_write_answer_));
    if (hung < kHungWrite) break;
    return Fault{fmt::format("no write has been answered for {:.0f} s", to_seconds(hung)), true};
  }
  return std::nullopt;
}

uint64_t Channel::begin(Range range, Lane lane, bool write) {
  const Time now = scheduler_.now();
  const Time overdue = now + kPatience + kPatienceInDelays * latency_ + queue_.delay() +
                       std::min(kPatiencePerSector * (range.count - 1), kPatienceWithLarge);
  in_flight_.emplace_hint(in_flight_.end(), ++requests_,
                          Request{range, lane, write, now, overdue, latency_});
  queue_.sent(lane, IoQueue::cost_of(range.count));
  if (overdue < next_look_) activity_.notify();
  return requests_;
}

// An array that serves hosts by turns answers a resting host's pulse at once, however busy it is.
// Each such answer lets through more of the work that gives way, so only a few count.
bool Channel::shows_the_delay(const Request& request) {
  if (!request.write || request.lane != Lane::kPulse || is_probe(request.range)) return true;
  const Time now = scheduler_.now();
  if (now < pulse_timed_ + kTimePulsesAfter && now - request.sent < queue_.delay() &&
      queue_.is_takeover_on() && queue_.is_slow() && scheduler_.defends("quick-pulse-ends-no-rest"))
    return false;
  pulse_timed_ = now;
  return true;
}

void Channel::end(uint64_t number, const std::string* error) {
  const Request request = in_flight_.extract(number).mapped();
  const Time now = scheduler_.now();
  const Duration took = now - request.sent;
  (request.write ? traffic_.writes : traffic_.reads)
      .add(request.range.count, took, error != nullptr);
  if ((error == nullptr || now > request.overdue) && is_timed(scheduler_, request.sent, now) &&
      shows_the_delay(request))
    queue_.note_delay(request.range.count, took);
  const auto make_room = [this, lane = request.lane, sectors = request.range.count] {
    queue_.ended(lane, IoQueue::cost_of(sectors));
  };
  // An aborted read may still be in the array's queue. If each retry were sent at once, a bout of
  // errors would put several windows ahead of the next pulse.
  if (error != nullptr && !request.write && number <= doomed_up_to_ && queue_.is_slow() &&
      now < request.overdue) {
    listen();
    const auto is_overtaken = [this, number] { return answered_after(number); };
    tasks_.spawn(run_after(activity_.until(is_overtaken, request.overdue), make_room));
  } else {
    make_room();
  }
  if (request.write && queue_.last_prompt() == now) last_prompt_write_ = now;

  if (error != nullptr || now > request.overdue || !answered_after(listened_after_)) {
    changed_.notify();
    activity_.notify();
  }
  if (error == nullptr) return note_success(number, request);
  // What this host aborted for another request's sake says nothing about the disk.
  if (number > doomed_up_to_ || (request.write && took >= kHungWrite))
    note_failure(request, *error);
}

void Channel::note_success(uint64_t number, const Request& request) {
  newest_answered_ = std::max(newest_answered_, number);
  given_up_ = kNever;
  last_answer_ = scheduler_.now();
  last_heard_ = std::max(last_heard_, request.sent);
  // A stall is not the disk's pace, and must not make this host slow to notice the next loss. So
  // the estimate falls at once, and rises only by steps of a round trip.
  const Duration took = last_answer_ - request.sent;
  if (IoQueue::cost_of(request.range.count) == IoQueue::cost_of(1) &&
      is_timed(scheduler_, request.sent, last_answer_))
    latency_ = std::min({latency_ == 0us ? took : (latency_ + took) / 2, 4 * took,
                         2 * request.latency_then + kPatience});
  gate_.set_latency(latency_);
  if (!request.write) return failed_reads_.note_success(request.range);
  failed_reads_.note_rewritten(request.range);
  last_write_answer_ = last_answer_;
  write_given_up_ = kNever;
  failed_writes_.note_success(request.range, last_answer_ - longest_stall_);
}

void Channel::note_failure(const Request& request, const std::string& error) {
  if (disk_.connection() == 0 || (!request.write && is_unreadable(request.range))) return;
  if (expendable_.contains(request.range.first)) return;
  const Time now = scheduler_.now();
  if (now >= last_failure_ + longest_stall_) bouts_ = 0;
  if (!present_fault()) ++bouts_;
  last_failure_ = now;
  last_error_ = error;
  if (request.write) return failed_writes_.note_failure(request.range, error, request.sent);
  failed_reads_.note_failure(request.range, error);
}

// A host that waits for an ID writes nothing, and would take a read-only disk for a sound one.
Task<> Channel::keep_testing_writes() {
  for (;;) {
    const Time began = scheduler_.now();
    co_await scheduler_.sleep(kTestWritesEvery);
    const auto is_write = [](const auto& numbered) { return numbered.second.write; };
    if (!may_probe_ || last_write_answer_ >= began || std::ranges::any_of(in_flight_, is_write))
      continue;
    if (co_await await_gate(kNever) && may_probe_)
      write(make_probes(scheduler_, Layout::scratch(), 1).front(), Lane::kHint, [](bool) {});
  }
}

Channel::Requests::const_iterator Channel::first_overdue() const {
  return std::ranges::min_element(in_flight_.upper_bound(doomed_up_to_), in_flight_.end(), {},
                                  [](const auto& numbered) { return numbered.second.overdue; });
}

Task<> Channel::keep_finding_losses() {
  for (;;) {
    const auto first = first_overdue();
    next_look_ = first != in_flight_.end() ? first->second.overdue : kNever;
    if (next_look_ > scheduler_.now()) {
      co_await activity_.wait(next_look_);
    } else {
      co_await await_proof_of_loss(first->first);
    }
  }
}

// The time for which this host was frozen is not held against the disk. A ballot or a verdict on
// waking would otherwise not wait for it.
Duration Channel::awake_since(Time time) const {
  const Time now = scheduler_.now();
  return now - std::max(time, scheduler_.woke(now));
}

// Slowness alone proves nothing, and aborting a slow write would only add a drain check to it.
Task<> Channel::await_proof_of_loss(uint64_t number) {
  const Request request = in_flight_.at(number);
  const auto settled = [&] { return !in_flight_.contains(number) || number <= doomed_up_to_; };
  const Duration patience = std::max(kLeastGiveUp, longest_stall_);
  const bool slow = (latency_ > 0us ? latency_ : queue_.delay()) > kPatience;
  Backoff silence(scheduler_, slow ? kLongestSilence : kFirstSilence,
                  slow ? 2 * kLongestSilence : kLongestSilence);
  for (int overtaken = 0;;) {
    const Time now = scheduler_.now();
    const Time end = std::max(request.overdue, scheduler_.woke(now)) + patience;
    if (now >= end) break;
    const Time deadline = std::min(end, now + silence.next() + kPatienceInDelays * latency_);
    overtaken = co_await overtake(request.write, deadline) ? overtaken + 1 : 0;
    if (settled()) co_return;
    if (overtaken == (slow ? kProofOfLossIfSlow : kProofOfLoss)) {
      note_failure(request, "no answer");
      break;
    }
    if (overtaken > 0) silence.reset();
    if (overtaken == 0) queue_.note_silence(awake_since(request.sent));
    const Time next = overtaken > 0 ? scheduler_.now() + kOvertakeEvery : deadline;
    co_await activity_.until(settled, next);
    if (settled()) co_return;
  }
  scheduler_.reached("link: gave up on a request");
  given_up_ = std::min(given_up_, request.sent);
  if (request.write) write_given_up_ = std::min(write_given_up_, request.sent);
  abort();
}

// Sends a small request of the same kind, and says whether it was served by the deadline.
Task<bool> Channel::overtake(bool write, Time deadline) {
  if (write && !co_await await_gate(deadline)) co_return false;
  const auto served = std::make_shared<std::optional<bool>>();
  send_small(write, [this, served](bool ok) {
    *served = ok;
    activity_.notify();
  });
  co_await activity_.until([&] { return served->has_value(); }, deadline);
  co_return served->value_or(false);
}

Task<bool> Channel::await_gate(Time deadline) {
  while (may_probe_ && !gate_.is_open()) {
    if (scheduler_.now() >= deadline) co_return false;
    co_await gate_.knock(deadline);
  }
  co_return true;
}

void Channel::send_small(bool write, std::function<void(bool)> done) {
  if (write && may_probe_) {
    this->write(make_probes(scheduler_, Layout::scratch(), 1).front(), Lane::kPulse, done);
  } else if (disk_.connection() != 0) {
    read({Layout::kSignpost.first}, Lane::kPulse,
         [done](const Result<Buffer>& data) { done(data.has_value()); });
  }
}

}  // namespace tenure
