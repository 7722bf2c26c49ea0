#include "protocol/core/calls.h"

namespace tenure {
namespace {

constexpr int kRoundTripsToGather = 16;
constexpr Duration kSlowestPoll = 400ms;
// Of the slowest. Hosts that give up sweep at once, and their notes may then land out of order.
constexpr int kMostPolls = 6;
// Each new call, and each busy moment, may put the sweep off by a beat.
constexpr int kMostPollsInACrowd = 20;
// Their calls and replies are one small request.
constexpr uint32_t kGroupsInAPoll = 8;
constexpr size_t kCallsOfACrowd = 3;
constexpr Duration kBusy = 50ms;
constexpr Duration kLongestCrowd = 10s;
constexpr Duration kBeat = 1s;

// In a cold start, a sweeper would get no more of the disk than each host that waits for it. Its
// cells would stay stale for seconds, and every search would read their pages. So while a crowd
// keeps the disk busy, callers only poll. The pages then land first, and the sweeps are quick.
class Call {
 public:
  Call(Disks& disks, Cells& cells, size_t place, uint32_t group)
      : disks_(disks), cells_(cells), place_(place), group_(group) {}

  Task<bool> await_sweep(Rows rows) {
    const bool swept_early =
        !scheduler_.defends("sweep-after-call") && scheduler_.random() % 2 == 0 && co_await sweep();
    const std::optional<Nonce> own = co_await cells_.raise(place_, session_, call_, Lane::kBallot);
    if (!own) co_return false;

    std::set<Nonce> later_calls;
    rest_ = kRoundTripsToGather * disks_[place_].latency();
    for (int polls = 0; polls < most_polls() || !scheduler_.defends("call-times-out");) {
      if (!co_await poll()) co_return false;
      const Nonce call = nonce_at(call_);
      if (call == own && !is_crowded() && (is_on_the_beat_ || !is_rush()))
        co_return co_await answer(call, swept_early);
      may_be_last_ = call == own;
      later_calls.insert(call);
      // The sweep for an earlier call may have passed a row before this host's page was there.
      const Nonce reply = nonce_at(reply_);
      if (reply != 0 &&
          (later_calls.contains(reply) || !scheduler_.defends("reply-names-later-call"))) {
        scheduler_.reached("calls: one host swept for another");
        co_return true;
      }
      if (!is_crowded() && rest_ >= kSlowestPoll) ++polls;
    }
    scheduler_.reached("calls: no reply came");
    co_return co_await sweep(rows, Lane::kBallot);
  }

  Task<> await_room_to_search() {
    const Time next_beat = scheduler_.now() + kBeat;
    // A sweep that searches overtake is slow, and they must all wait for it.
    const auto others_sweep = [&] { return was_crowded_ && unanswered_ > 0; };
    while (is_crowded() || (others_sweep() && scheduler_.now() < next_beat)) {
      scheduler_.reached("calls: let a crowd's sweeps go first");
      if (!co_await poll()) break;
    }
  }

 private:
  Task<bool> poll() {
    rest_ = std::min(rest_, kSlowestPoll);
    const Duration rest = rest_ / 2 + scheduler_.random_up_to(rest_);
    const Duration to_the_beat = kBeat - Duration(cells_.date()) % kBeat;
    is_on_the_beat_ = may_be_last_ && to_the_beat < rest;
    co_await scheduler_.sleep(is_on_the_beat_ ? to_the_beat : rest);
    rest_ = is_rush() ? kSlowestPoll : 2 * rest_;
    const uint32_t open = std::max(layout_.group_of(layout_.open_ids()), group_) + 1;
    const uint32_t end = std::min(group_ + kGroupsInAPoll, open);
    const uint32_t first = end - std::min(end, kGroupsInAPoll);
    const Range calls = Range::between(layout_.call(first), layout_.call(end));
    poll_ = co_await cells_.read(place_, session_, calls, Lane::kBallot);
    if (!poll_) co_return false;

    is_busy_ = scheduler_.now() - poll_->started() > kBusy;
    recent_ = unanswered_ = just_swept_ = 0;
    for (uint32_t group = first; group < end; ++group) {
      const Flag call = decode_flag(poll_->copy(place_, layout_.call(group)));
      if (call.date + kLongestCrowd.count() < cells_.date()) continue;
      ++recent_;
      if (call.nonce != nonce_at(layout_.reply(group))) ++unanswered_;
      const Flag reply = decode_flag(poll_->copy(place_, layout_.reply(group)));
      if (reply.date + 2 * kBeat.count() > cells_.date()) ++just_swept_;
    }
    was_crowded_ |= is_crowded() || unanswered_ >= kCallsOfACrowd;
    co_return true;
  }

  int most_polls() const {
    const bool is_patient =
        (was_crowded_ || is_rush()) && scheduler_.defends("crowd-awaits-its-sweep");
    return is_patient ? kMostPollsInACrowd : kMostPolls;
  }

  bool is_crowded() const {
    return is_busy_ && recent_ >= kCallsOfACrowd && scheduler_.now() < patient_until_;
  }

  // If calls keep coming, all groups sweep together on a beat of the clock that hosts roughly
  // share. Each sweep then serves many, and the cells are fresh in between.
  bool is_rush() const { return just_swept_ > kGroupsInAPoll / 2; }

  Nonce nonce_at(SectorNo sector) const {
    return poll_->intact(sector)[place_] ? nonce_of(poll_->copy(place_, sector)) : 0;
  }

  Task<bool> sweep(Rows rows = Rows().set(), Lane lane = Lane::kUrgent) {
    co_return disks_[place_].session() ==
        session_&& co_await cells_.sweep(place_, group_, lane, rows);
  }

  Task<bool> answer(Nonce call, bool swept) {
    if (!scheduler_.defends("reply-after-flags")) reply(call);
    if (!swept && !co_await sweep()) co_return false;
    reply(call);
    co_return true;
  }

  void reply(Nonce call) {
    ExtentBuilder out(disks_.cluster().id, reply_);
    encode_flag({call, cells_.date()}, out);
    cells_.send(place_, session_, out.finish());
  }

  Disks& disks_;
  Cells& cells_;
  Scheduler& scheduler_ = disks_.scheduler();
  const Layout& layout_ = disks_.layout();
  const size_t place_;
  const uint32_t group_;
  const uint64_t session_ = disks_[place_].session();
  const SectorNo call_ = layout_.call(group_);
  const SectorNo reply_ = layout_.reply(group_);
  const Time patient_until_ = scheduler_.now() + kLongestCrowd;
  Duration rest_{};
  // What the last poll showed.
  std::optional<Reading> poll_;
  bool may_be_last_ = true;
  bool is_on_the_beat_ = false;
  bool is_busy_ = false;
  bool was_crowded_ = false;  // Or any earlier poll.
  size_t recent_ = 0;
  size_t unanswered_ = 0;
  size_t just_swept_ = 0;
};

}  // namespace

Task<bool> call_for_a_sweep(Disks& disks, Cells& cells, size_t place, uint32_t group, Rows rows) {
  Call call(disks, cells, place, group);
  if (!co_await call.await_sweep(rows)) co_return false;
  co_await call.await_room_to_search();
  co_return true;
}

}  // namespace tenure
