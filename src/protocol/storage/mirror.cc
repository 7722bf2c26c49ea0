#include "protocol/storage/mirror.h"

namespace tenure {

Mirror::Mirror(Disks& disks, Source source) : disks_(disks), source_(std::move(source)) {
  for (size_t place = 0; place < disks.size(); ++place) tasks_.spawn(keep_up(place));
}

Mirror::Version Mirror::touch() {
  wanted_ = composed_ + 1;
  touched_.notify();
  return wanted_;
}

Task<bool> Mirror::await_majority(Version version, Time deadline) {
  const auto on_majority = [&] {
    return disks_.is_majority(disks_.where([&](size_t d) { return holds(d, version); }));
  };
  co_return co_await acknowledged_.until(on_majority, deadline);
}

bool Mirror::holds(size_t place, Version version) const {
  return copies_[place].acknowledged >= version;
}

Task<> Mirror::keep_up(size_t place) {
  Link& link = disks_[place];
  for (;;) {
    co_await touched_.until([&] { return !holds(place, wanted_); });
    co_await disks_.changed().until([&] { return link.writable() && source_.may_write(place); });
    if (composed_ < wanted_) extents_ = source_.compose(composed_ = wanted_);
    const Copy copy{composed_, link.session()};
    if (!co_await link.write(extents_)) continue;
    copies_[place] = copy;
    acknowledged_.notify();
  }
}

}  // namespace tenure
