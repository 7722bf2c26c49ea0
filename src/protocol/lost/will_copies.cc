#include "protocol/lost/will_copies.h"

#include "base/backoff.h"
#include "protocol/layout/filler.h"
#include "protocol/time_to_ripen.h"

namespace tenure::wills {

Task<> WillCopies::write(Head head, Parts parts, Slots slots, bool awaited) {
  const auto version = std::make_shared<Version>(Acks(disks_), std::move(head), std::move(parts),
                                                 std::move(slots), awaited);
  if (!std::exchange(newest_, version)) {
    first_ = version->head.order();
    disks_.for_each_link(tasks_, [this](size_t place) { tasks_.spawn(keep_up(place)); });
    if (scheduler_.defends("wills-ripen")) tasks_.spawn(keep_ripening());
  }
  pushed_.notify();
  disks_.changed().notify();
  Parts fresh;
  std::ranges::copy_if(version->parts, std::back_inserter(fresh),
                       [](const auto& part) { return part->on.none(); });
  co_await version->acks.await_durable();
  if (!unripe_) unripe_.emplace();
  std::ranges::move(fresh, std::back_inserter(*unripe_));
  pushed_.notify();
}

Task<> WillCopies::keep_ripening() {
  for (;;) {
    co_await pushed_.until([this] { return unripe_.has_value(); });
    const Parts parts = std::exchange(unripe_, std::nullopt).value();
    const Order order = newest_->head.order();
    co_await scheduler_.sleep(time_to_ripen(disks_.timers()));
    const DiskSet holders = disks_.where([&](size_t d) { return acknowledged_[d] >= order; });
    if (leaves_two_in_common(disks_, ~holders)) continue;
    scheduler_.reached("will: wrote it again once it was ripe");
    again_ |= holders;
    for (const auto& part : parts) part->again |= holders;
    disks_.changed().notify();
  }
}

void WillCopies::push() {
  if (newest_) newest_->awaited = true;
  pushed_.notify();
}

// The guests of a host that has lost a majority of disks stop or pause of their own accord. If it
// said so on the disk that it has left, they would not be listed.
bool WillCopies::may_write(size_t place) const {
  return pen_.may_write(place) &&
         !(pen_.is_cut_off() && scheduler_.defends("cut-off-host-keeps-its-will"));
}

bool WillCopies::has_ended(size_t place) const {
  const Layout& layout = disks_.layout();
  return disks_[place].has_ended(layout.will_heads(id_)) &&
         disks_[place].has_ended(layout.will(id_));
}

Task<> WillCopies::keep_up(size_t place) {
  Link& link = disks_[place];
  const auto is_due = [&] {
    return (!newest_->acks.has(place) || again_[place]) && may_write(place) &&
           (newest_->begun[place] || has_ended(place));
  };
  const auto await_a_lull = [&]() -> Task<> { co_await link.queue().admit(Lane::kHint); };
  uint64_t checked_session = 0;
  co_await scheduler_.yield();
  for (Backoff backoff(scheduler_, 50ms, 2s);;) {
    co_await disks_.changed().until(is_due);
    co_await unless(pushed_, [this] { return newest_->awaited; }, await_a_lull());
    if (!is_due()) continue;
    const uint64_t session = link.session();
    if (co_await (session == checked_session ? deliver(place, newest_) : check(place))) {
      checked_session = session;
      backoff.reset();
    } else {
      again_.set(place);
      co_await scheduler_.sleep(backoff.next());
    }
  }
}

// Finds out whether the disk still has the parts that it had. Returns whether it answered.
Task<bool> WillCopies::check(size_t place) {
  if (!acknowledged_[place]) co_return true;
  const SectorNo sector = disks_.layout().will_heads(id_).first;
  const Buffer found = co_await disks_[place].read(sector, Lane::kBallot);
  if (!found) co_return false;
  const SectorView copy = sector_at(*found, 0);
  const std::optional<Head> head = is_intact(copy, disks_.cluster().origin, sector)
                                       ? decode_head(copy, disks_.layout())
                                       : std::nullopt;
  were_filled_[place] = head && head->is_filled;
  const Order had = *acknowledged_[place];
  if (head && (head->order() == had || head->order() >= std::max(had, first_))) co_return true;
  if (!scheduler_.defends("will-is-rewritten-after-a-loss")) co_return true;
  scheduler_.reached("will: rewrote it for a disk that lacked it");
  for (const auto& part : newest_->parts) part->on.reset(place);
  filled_[place] = 0;
  co_return true;
}

// A disk may have missed the filling of a spare ID's will. What its LUN held before would then pass
// for a damaged receipt, and a receipt that turns to zeros for none.
Task<bool> WillCopies::fill(size_t place, const Slots& slots) {
  if (!disks_.layout().has_gate(id_) || slots.count <= filled_[place] ||
      !scheduler_.defends("a-spare-wills-slots-are-cleared"))
    co_return true;
  const SectorNo will = disks_.layout().will(id_).first;
  const Range range = Range::between(will + filled_[place], will + slots.count);
  const Buffer found = co_await disks_[place].read(range, Lane::kBallot);
  if (!found) co_return false;
  std::vector<Extent> filler;
  for (SectorNo sector = range.first; sector < range.end(); ++sector) {
    const SectorView copy = sector_at(*found, sector - range.first);
    if (is_filler(copy) || is_intact(copy, disks_.cluster().origin, sector)) continue;
    if (slots.inherited.contains(sector - will)) {
      with_gaps_.set(place);
    } else {
      filler.push_back(encode_filler({sector, 1}).front());
    }
  }
  if (!filler.empty() &&
      !co_await pen_.write(place, std::move(filler), Lane::kBallot, Link::Contents::kSame))
    co_return false;
  filled_[place] = slots.count;
  co_return true;
}

Task<bool> WillCopies::deliver_parts(size_t place, Version& version) {
  const uint64_t session = disks_[place].session();
  if (!co_await fill(place, version.slots)) co_return false;
  std::vector<Extent> lacking;
  std::vector<Blob> elsewhere;
  for (const auto& part : version.parts) {
    if (part->again[place]) part->on.reset(place);
    part->again.reset(place);
    if (part->on[place]) continue;
    part->extent.data ? lacking.push_back(part->extent) : elsewhere.push_back(part->blob);
  }
  // A definition that no disk gives is no reason to hold up releases.
  for (Extent& found : (co_await reader_.read_blobs(id_, elsewhere, Lane::kBallot)).extents) {
    if (found.data) lacking.push_back(std::move(found));
  }
  if (disks_[place].session() != session || !may_write(place)) co_return false;
  if (lacking.empty()) co_return true;
  version.begun.set(place);
  co_return co_await pen_.write(place, std::move(lacking), Lane::kBallot, Link::Contents::kSame);
}

// Returns false if the disk has failed.
Task<bool> WillCopies::deliver(size_t place, std::shared_ptr<Version> version) {
  const Link& link = disks_[place];
  const uint64_t session = link.session();
  again_.reset(place);
  if (!co_await deliver_parts(place, *version)) co_return false;
  version->with_parts.set(place);
  disks_.changed().notify();
  const auto may_be_named = [&] {
    return disks_.is_majority(version->with_parts) ||
           !scheduler_.defends("head-awaits-a-majority-of-its-index");
  };
  co_await disks_.changed().until(
      [&] { return may_be_named() || newest_ != version || link.session() != session; });
  if (link.session() != session || !may_write(place)) co_return false;
  if (!may_be_named()) co_return true;

  const Range pair = disks_.layout().will_heads(id_);
  ExtentBuilder heads = build_at(disks_.cluster(), pair.first);
  Head head = version->head;
  head.is_filled = were_filled_[place] || (filled_[place] > 0 && !with_gaps_[place]);
  for (uint32_t copy = 0; copy < pair.count; ++copy) encode_head(head, heads);
  version->begun.set(place);
  if (!co_await pen_.write(place, {heads.finish()}, Lane::kBallot, Link::Contents::kSame))
    co_return false;
  for (const auto& part : version->parts) part->on.set(place);
  acknowledged_[place] = version->head.order();
  version->acks.note(place);
  co_return true;
}

}  // namespace tenure::wills
