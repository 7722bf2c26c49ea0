#include "protocol/roster/drains.h"

#include "protocol/io/quorum_read.h"

namespace tenure {
namespace {

constexpr int kLooksAfterAPost = 8;
constexpr Duration kLookEvery = 100ms;
constexpr Duration kVolunteerEvery = 1s;

Duration term_of_a_checker(Disks& disks) {
  return 2 * kVolunteerEvery + 4 * disks.latency_in_a_crowd();
}

}  // namespace

Drains::Drains(Disks& disks, Board& board, GenerationClock& clock,
               std::function<void(HostId)> on_news, std::function<bool()> some_peer_lacks_a_disk)
    : disks_(disks),
      board_(board),
      clock_(clock),
      on_news_(std::move(on_news)),
      some_peer_lacks_a_disk_(std::move(some_peer_lacks_a_disk)) {
  tasks_.spawn(keep_posting());
}

DiskSet Drains::drained(HostId id) const {
  return posted(id) | disks_.drained_since(board_.retired_at(id));
}

DiskSet Drains::checked(HostId id) const {
  return posted(id) | disks_.checked_since(board_.retired_at(id));
}

DiskSet Drains::posted(HostId id) const {
  const Notice& notice = board_[id];
  const auto found = limits_.find(id);
  const DiskSet drained = notice.drained & disks_.all();
  if (found == limits_.end() || found->second.retired != notice.retired) return drained;
  return drained & (found->second.believed | disks_.checked_since(board_.retired_at(id)));
}

void Drains::limit(HostId id, Epoch retired, DiskSet known) {
  if (Limit& limit = limits_[id]; limit.retired < retired) limit = {retired, known};
}

void Drains::start(HostId id, DiskSet undrained, Lane lane) {
  Check& check = draining_[id];
  check.disks |= undrained;
  if (lane == Lane::kUrgent) check.urgent |= undrained;
  ask_the_links();
  started_.notify();
}

bool Drains::is_within(Generation date, Duration age) const {
  const Generation now = clock_.at(disks_.scheduler().now());
  return date != 0 && date + age.count() > now && date < now + age.count();
}

DiskSet Drains::left_to_another() const {
  const auto& [date, disks] = board_.marks().checker;
  const bool rests = date != volunteered_ && is_within(date, term_of_a_checker(disks_)) &&
                     board_.has_joined() && disks_.scheduler().defends("one-check-serves-all");
  return rests ? disks : DiskSet();
}

void Drains::volunteer() {
  if (left_to_another().any() || is_within(volunteered_, kVolunteerEvery)) return;
  volunteered_ = clock_.next();
  board_.post(Marks{.checker = {volunteered_, disks_.taking_writes() & disks_.trusted()}});
}

bool Drains::is_the_checker() const {
  return left_to_another().none() && is_within(volunteered_, 2 * term_of_a_checker(disks_));
}

// An ID may have been retired again since its check began.
void Drains::ask_the_links() {
  const DiskSet resting = left_to_another();
  for (size_t place = 0; place < disks_.size(); ++place) {
    Link::Wanted wanted;
    for (const auto& [id, check] : draining_) {
      if (!check.disks[place] || resting[place]) continue;
      wanted.add(board_.retired_at(id), check.urgent[place] ? Lane::kUrgent : Lane::kBallot);
    }
    disks_[place].drain_for_the_fleet(wanted);
  }
}

// Returns whether no check is left.
bool Drains::post_finished() {
  const DiskSet waived = disks_.waived();
  const DiskSet newly_waived = waived & ~std::exchange(waived_, waived);
  for (auto& [id, check] : draining_) {
    const DiskSet passed = checked(id);
    const DiskSet done = passed & drained(id);
    if ((check.disks & (done | newly_waived)).none()) continue;
    if ((passed & ~board_[id].drained).any()) {
      Notice notice = board_[id];
      notice.drained = passed;
      board_.post(id, notice);
      if (!disks_.is_everything(disks_.answering()) || some_peer_lacks_a_disk_())
        tasks_.spawn(keep_posted(id));
    }
    check.disks &= ~done;
    check.urgent &= ~done;
    on_news_(id);
  }
  std::erase_if(draining_, [](const auto& entry) { return entry.second.disks.none(); });
  ask_the_links();
  return draining_.empty();
}

// Hosts that reach other disks finish their checks at about the same time, and each post wipes out
// the one before.
Task<> Drains::keep_posted(HostId id) {
  for (int look = 0; look < kLooksAfterAPost; ++look) {
    co_await disks_.scheduler().sleep(kLookEvery);
    board_.absorb(
        co_await read(disks_, disks_.layout().notice_page(id), {From::kAll, Lane::kHint}));
    board_.mend();
  }
}

Task<> Drains::keep_posting() {
  for (;;) {
    co_await started_.until([this] { return !draining_.empty(); });
    co_await disks_.changed().until([this] { return post_finished(); });
  }
}

}  // namespace tenure
