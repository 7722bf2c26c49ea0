#include "protocol/core/calls.h"

namespace tenure {
namespace {

constexpr int kRoundTripsToGather = 16;
constexpr Duration kSlowestPoll = 250ms;
constexpr int kMostPolls = 8;

class Call {
 public:
  Call(Disks& disks, Cells& cells, size_t place, uint32_t group)
      : disks_(disks), cells_(cells), place_(place), group_(group) {}

  Task<bool> run(Rows rows) {
    const bool swept_early =
        !scheduler_.defends("sweep-after-call") && scheduler_.random() % 2 == 0 && co_await sweep();
    const std::optional<Nonce> own = co_await cells_.raise(place_, session_, call_, Lane::kBallot);
    if (!own) co_return false;

    std::set<Nonce> later_calls;
    Duration rest = kRoundTripsToGather * disks_[place_].latency();
    for (int polls = 0; polls < kMostPolls || !scheduler_.defends("call-times-out"); ++polls) {
      rest = std::min(rest, kSlowestPoll);
      co_await scheduler_.sleep(std::exchange(rest, 2 * rest));
      const auto poll = co_await cells_.read(place_, session_, Range{call_, 2}, Lane::kBallot);
      if (!poll) co_return false;
      const Nonce call = nonce_in(*poll, call_);
      if (call == own) co_return co_await answer(call, swept_early);
      later_calls.insert(call);
      // The sweep for an earlier call may have passed a row before this host's page was there.
      const Nonce reply = nonce_in(*poll, reply_);
      if (reply != 0 &&
          (later_calls.contains(reply) || !scheduler_.defends("reply-names-later-call"))) {
        scheduler_.reached("calls: one host swept for another");
        co_return true;
      }
    }
    scheduler_.reached("calls: no reply came");
    co_return co_await sweep(rows);
  }

 private:
  Nonce nonce_in(const Reading& poll, SectorNo sector) const {
    return poll.intact(sector)[place_] ? nonce_of(poll.copy(place_, sector)) : 0;
  }

  Task<bool> sweep(Rows rows = Rows().set()) {
    co_return disks_[place_].session() ==
        session_&& co_await cells_.sweep(place_, group_, Lane::kBallot, rows);
  }

  Task<bool> answer(Nonce call, bool swept) {
    if (!scheduler_.defends("reply-after-flags")) reply(call);
    if (!swept && !co_await sweep()) co_return false;
    reply(call);
    co_return true;
  }

  void reply(Nonce call) {
    ExtentBuilder out(disks_.cluster().id, reply_);
    encode_flag({call}, out);
    cells_.send(place_, session_, out.finish());
  }

  Disks& disks_;
  Cells& cells_;
  Scheduler& scheduler_ = disks_.scheduler();
  const size_t place_;
  const uint32_t group_;
  const uint64_t session_ = disks_[place_].session();
  const SectorNo call_ = disks_.layout().call(group_);
  const SectorNo reply_ = disks_.layout().reply(group_);
};

}  // namespace

Task<bool> call_for_a_sweep(Disks& disks, Cells& cells, size_t place, uint32_t group, Rows rows) {
  Call call(disks, cells, place, group);
  co_return co_await call.run(rows);
}

}  // namespace tenure
