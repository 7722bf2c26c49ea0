#include "protocol/core/announcement.h"

namespace tenure {
namespace {

constexpr Duration kRetryAfter = 200ms;

}  // namespace

Announcement::Announcement(Disks& disks, Membership& member, Mirror::Version claims, Rows rows,
                           Way way)
    : disks_(disks), member_(member), claims_(claims), rows_(rows), way_(way) {
  disks.for_each_link(tasks_, [this](size_t place) { tasks_.spawn(announce_on(place)); });
}

DiskSet Announcement::holders() const {
  return member_.mirror().holders(claims_) &
         disks_.where([this](size_t d) { return announced_[d].session == disks_[d].session(); });
}

Task<> Announcement::announce_on(size_t place) {
  const Link& link = disks_[place];
  const auto is_due = [&] { return link.session() && link.session() != announced_[place].session; };
  while (gathered_.none()) {
    if (!is_due()) {
      co_await disks_.changed().wait();
      continue;
    }
    pending_.set(place);
    const auto announced = co_await member_.announcer().announce(place, rows_, way_, claims_);
    pending_.reset(place);
    failed_[place] = !announced;
    if (announced) announced_[place] = *announced;
    if (gathered_.any()) note_later(place);
    disks_.changed().notify();
    if (!announced) co_await scheduler_.sleep(kRetryAfter);
  }
}

Task<RollCall> Announcement::gather() {
  Mirror& mirror = member_.mirror();
  const auto has_majority = [this] { return disks_.is_majority(holders()); };
  const auto has_the_rest = [&] {
    return (mirror.holders(claims_) & disks_.keeping_up() & pending_ & ~failed_).none();
  };
  do {
    co_await disks_.changed().until(has_majority);
    if (!scheduler_.defends("claim-goes-to-every-disk")) break;
    const Time since = scheduler_.now();
    co_await mirror.await_the_rest(claims_);
    co_await disks_.await_the_rest(has_the_rest, since);
  } while (!has_majority());
  gathered_ = holders();
  for (const size_t place : places_in(gathered_)) {
    unconfirmed_[place] = way_ == Way::kFlagsWithPages &&
                          std::ranges::any_of(announced_[place].nonces, std::identity()) &&
                          scheduler_.defends("flag-must-stand");
  }
  co_return mirror.roll_call(claims_).without(~gathered_);
}

Cells::Flagged Announcement::flag(size_t place, size_t row) const {
  return {place,
          announced_[place].session,
          row,
          disks_.layout().group_of(member_.id()),
          announced_[place].nonces[row],
          way_ == Way::kFlagsWithPages && !gathered_[place]};
}

bool Announcement::awaits_note(size_t row) const {
  return std::ranges::any_of(announced_, [row](const auto& one) { return one.nonces[row] != 0; });
}

void Announcement::show(const Reading& reading) {
  for (const size_t place : places_in(gathered_ & holders() & reading.answered())) {
    bool all_stand = true;
    for (size_t row = 0; row < Layout::kRows; ++row) {
      if (announced_[place].nonces[row] == 0) continue;
      const Cells::Flagged own = flag(place, row);
      const SectorNo sector = disks_.layout().flag(row, own.group);
      const bool stands =
          reading.intact(sector)[place] && nonce_of(reading.copy(place, sector)) == own.nonce;
      if (stands) member_.cells().send_note(own, reading);
      all_stand &= stands;
    }
    announced_[place].nonces = {};
    if (all_stand) unconfirmed_.reset(place);
    has_fallen_ |= unconfirmed_[place] && scheduler_.defends("look-after-second-flag");
  }
}

void Announcement::note_later(size_t place) {
  for (size_t row = 0; row < Layout::kRows; ++row) {
    if (announced_[place].nonces[row] != 0) member_.cells().note_later(flag(place, row));
  }
  announced_[place].nonces = {};
}

Task<> Announcement::finish() {
  for (size_t place = 0; place < disks_.size(); ++place) note_later(place);
  co_await disks_.changed().until([this] { return pending_.none(); },
                                  scheduler_.now() + Link::kLongestLag);
  member_.announcer().catch_up(disks_.all() & (~holders() | unconfirmed_), rows_);
}

}  // namespace tenure
