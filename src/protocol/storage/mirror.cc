#include "protocol/storage/mirror.h"

#include <algorithm>

namespace tenure {
namespace {

constexpr Duration kRetryAfter = 200ms;
constexpr Duration kLinger = 1ms;

}  // namespace

Mirror::Mirror(Disks& disks, Source source) : disks_(disks), source_(std::move(source)) {
  for (size_t place = 0; place < disks.size(); ++place) tasks_.spawn(keep_up(place));
  tasks_.spawn(write_what_is_owed());
}

void Mirror::resume(const Progress& progress, const std::function<Extent(Version)>& first) {
  progress_ = progress;
  composed_ = progress.composed;
  // The disks count as holding nothing, but one that has less than it acknowledged is caught.
  for (size_t place = 0; place < disks_.size(); ++place)
    copies_[place].first = first(progress.acknowledged[place]);
  touch();
}

Mirror::Version Mirror::touch() {
  if (wanted_ <= composed_) disks_.changed().notify();
  return wanted_ = composed_ + 1;
}

void Mirror::touch_later() {
  owed_ = composed_ + 1;
  owes_.notify();
}

Task<> Mirror::write_what_is_owed() {
  for (;;) {
    co_await owes_.until([this] { return owed_ > wanted_; });
    const Version owed = owed_;
    co_await disks_.scheduler().sleep(kLinger);
    if (owed > wanted_) touch();
  }
}

bool Mirror::has(size_t place, Version version) const {
  return copies_[place].version >= version && copies_[place].session == disks_[place].session();
}

DiskSet Mirror::holders(Version version) const {
  return disks_.where([&](size_t d) { return has(d, version) && disks_[d].admitted(); });
}

Task<bool> Mirror::await_majority(Version version, Time deadline) {
  return disks_.changed().until([this, version] { return disks_.is_majority(holders(version)); },
                                deadline);
}

RollCall Mirror::roll_call(Version version) const {
  RollCall::Sessions sessions;
  for (size_t place = 0; place < kMaxDisks; ++place) sessions[place] = copies_[place].session;
  return {disks_, holders(version), sessions};
}

Task<> Mirror::await_durable(Version version) {
  // A new holder starts a new call, but an earlier one is likely to be answered first.
  std::vector<RollCall> calls;
  const auto answered = [&] { return std::ranges::any_of(calls, &RollCall::majority_answered); };
  while (!answered()) {
    co_await await_majority(version);
    calls.push_back(roll_call(version));
    calls.back().ask();
    co_await disks_.changed().until(
        [&] { return answered() || holders(version) != calls.back().holders(); });
  }
}

Task<> Mirror::keep_up(size_t place) {
  Link& link = disks_[place];
  const auto due = [&] {
    return wanted_ > 0 && !has(place, wanted_) && link.writable() && source_.may_write(place);
  };
  uint64_t checked_session = 0;
  // This waits for no drain check, or a disk that forgot would be shown as sound meanwhile.
  const auto returned = [&] { return link.session() != 0 && link.session() != checked_session; };
  for (;;) {
    co_await disks_.changed().until([&] { return returned() || due(); });
    if (unchecked_[place] || returned()) {
      const uint64_t session = link.session();
      if (co_await check(place)) checked_session = session;
      continue;
    }
    if (composed_ < wanted_) extents_ = source_.compose(composed_ = wanted_);
    Copy copy{composed_, link.session(), extents_.front()};
    progress_.composed = composed_;
    progress_.unended.set(place);
    source_.on_progress();
    if (!co_await link.write(extents_)) continue;
    // It has covered up any loss. After a stall, a renewal has no time for a needless read.
    unchecked_.reset(place);
    progress_.acknowledged[place] = copy.version;
    progress_.acknowledged_by[place] = link.label().copy;
    progress_.unended.reset(place);
    source_.on_progress();
    copies_[place] = std::move(copy);
    disks_.changed().notify();
  }
}

// Returns whether the disk answered.
Task<bool> Mirror::check(size_t place) {
  const Extent acknowledged = copies_[place].first;
  // A new disk has not lost what the one that it replaced acknowledged.
  if (acknowledged.data && disks_[place].label().copy <= progress_.acknowledged_by[place]) {
    const Buffer found = co_await disks_[place].read({acknowledged.first});
    if (!found) {
      co_await disks_.scheduler().sleep(kRetryAfter);
      co_return false;
    }
    const SectorView sector = sector_at(*found, 0);
    if (is_intact(sector, disks_.cluster().id, acknowledged.first) &&
        stamp_of(sector) < stamp_of(sector_at(*acknowledged.data, 0))) {
      copies_[place] = {};
      source_.on_loss(place);
    }
  }
  unchecked_.reset(place);
  co_return true;
}

}  // namespace tenure
