#include "protocol/storage/disks.h"

#include <algorithm>

namespace tenure {
namespace {

// How long a start waits for the last disk's label, so that a wrong list is refused outright.
constexpr Duration kLabelPatience = 1s;
constexpr Duration kWritePatience = 500ms;

constexpr Duration kUnqueuedLargeRead = 50ms;
constexpr Duration kMostOwnLatency = 100ms;
constexpr int kRestPerQueueing = 40;
constexpr Duration kLongestRest = 12s;
constexpr int kRestsRemembered = 3;

}  // namespace

Disks::Disks(Scheduler& scheduler, const std::vector<Disk*>& disks) : scheduler_(scheduler) {
  for (Disk* disk : disks) links_.emplace_back(scheduler, *disk, links_.size(), changed_);
}

Task<Result<>> Disks::identify() {
  const auto read = [this] {
    return where([this](size_t d) { return links_[d].label().kind != Label::Kind::kUnread; });
  };
  for (;;) {
    co_await changed_.until([&] { return is_majority(read()); });
    co_await changed_.until([&] { return read() == all(); }, scheduler_.now() + kLabelPatience);
    if (awaits_maintenance()) {
      scheduler_.reached("join: waited for maintenance");
      scheduler_.log(LogLevel::kWarning, "waiting: {}", kClosedForMaintenance);
      co_await changed_.until([this] { return !awaits_maintenance(); });
      // The other disks' labels may be a second old.
      co_await scheduler_.sleep(2 * kLabelPatience);
      continue;
    }
    if (auto checked = check_labels(); !checked) co_return checked;
    if (const auto cluster = majority_cluster()) {
      expect(*cluster);
      co_return {};
    }
  }
}

void Disks::expect(const Cluster& cluster) {
  cluster_ = cluster;
  for (Link& link : links_) link.expect(cluster_);
}

bool Disks::awaits_maintenance() const {
  return !identified() && closed().any() && !majority_cluster();
}

std::optional<Cluster> Disks::majority_cluster() const {
  for (const Link& link : links_) {
    const DiskSet agreeing = where([&](size_t d) {
      const Label& label = links_[d].label();
      return label.kind == Label::Kind::kTenure && label.state == Label::State::kOpen &&
             label.cluster == link.label().cluster;
    });
    if (is_majority(agreeing)) return link.label().cluster;
  }
  return std::nullopt;
}

std::optional<Cluster> Disks::likeliest_cluster() const {
  std::optional<Cluster> cluster = majority_cluster();
  if (cluster) return cluster;
  for (const Link& link : links_) {
    const Label& label = link.label();
    if (label.kind == Label::Kind::kTenure &&
        (!cluster || label.cluster.revision > cluster->revision))
      cluster = label.cluster;
  }
  return cluster;
}

std::optional<std::string> Disks::misfit(size_t place, const Cluster& cluster) const {
  const Label& label = links_[place].label();
  switch (label.kind) {
    case Label::Kind::kUnread:
      return std::nullopt;
    case Label::Kind::kBlank:
      return "is not formatted";
    case Label::Kind::kOtherData:
      return "is not a Tenure disk: it holds other data";
    case Label::Kind::kOtherVersion:
      return "has a disk format that this version of Tenure does not know";
    case Label::Kind::kTenure:
      break;
  }
  if (label.cluster.origin != cluster.origin) return "belongs to another cluster";
  if (label.predates(cluster)) {
    return fmt::format("is from before the last maintenance: run `tenure disk repair {}`", place);
  }
  if (label.cluster != cluster) {
    return "has had maintenance that the others lack: run `tenure maintain` again";
  }
  if (cluster.disks != size()) {
    return fmt::format("belongs to a cluster of {} disks, but {} are listed", cluster.disks,
                       size());
  }
  if (label.place != place) {
    const Label& other = links_[label.place].label();
    if (other == label) return fmt::format("is disk {} listed twice", label.place);
    return fmt::format("was formatted as disk {}: list each disk once, in that order", label.place);
  }
  if (links_[place].disk().size() < cluster.layout.sectors()) return "is smaller than its format";
  if (links_[place].replaced()) return "has been replaced: give this host the new disk's address";
  return std::nullopt;
}

// A minority of blank, damaged or outdated disks is no mistake: they may be waiting for a repair.
Result<> Disks::check_labels() const {
  const Cluster cluster = likeliest_cluster().value_or(Cluster{});
  const DiskSet unlabelled =
      blank() | where([&](size_t d) {
        const Label& label = links_[d].label();
        return label.kind == Label::Kind::kOtherData || label.predates(cluster);
      });
  for (size_t place = 0; place < size(); ++place) {
    const Link& link = links_[place];
    if (unlabelled[place] && !is_majority(unlabelled)) continue;
    if (const auto why = misfit(place, cluster)) {
      return failure("disk {} ({}) {}", place, link.disk().address(), *why);
    }
  }
  return {};
}

DiskSet Disks::usable() const {
  return where([this](size_t d) { return links_[d].session() != 0; });
}

DiskSet Disks::answering() const {
  return usable() & where([this](size_t d) { return !links_[d].trouble(); });
}

DiskSet Disks::trusted() const {
  return where([this](size_t d) { return links_[d].trusted(); });
}

DiskSet Disks::closed() const {
  return where([this](size_t d) {
    const Label& label = links_[d].label();
    return label.state != Label::State::kOpen ||
           (identified() && label.cluster.origin == cluster_.origin &&
            label.cluster.revision > cluster_.revision);
  });
}

DiskSet Disks::settled(Time time) const {
  const Time long_ago = time - timers().fence_with_drift();
  return where(
      [&](size_t d) { return links_[d].session_began() <= long_ago && !links_[d].stale(); });
}

bool Disks::is_everything(DiskSet set) const {
  return is_majority(set) && (set | blank()) == all();
}

DiskSet Disks::blank() const {
  return where([this](size_t d) { return links_[d].label().kind == Label::Kind::kBlank; });
}

DiskSet Disks::drain_since(Time time, DiskSet wanted) {
  const DiskSet undrained = wanted & all() & ~drained_since(time);
  for (size_t place = 0; place < size(); ++place) {
    if (undrained[place]) links_[place].drain_since(time);
  }
  return undrained;
}

DiskSet Disks::drained_since(Time time) const {
  return where([&](size_t d) { return links_[d].drained_since(time); });
}

Task<> Disks::let_go_of_writes() {
  // Healthy writes end by themselves, which spares the next writer a drain check.
  const Time patience = scheduler_.now() + kWritePatience;
  while (where([this](size_t d) { return links_[d].is_writing(); }).any()) {
    for (Link& link : links_) {
      if (link.is_writing() && scheduler_.now() >= patience) link.abort();
    }
    co_await scheduler_.sleep(5ms);
  }
}

// When every host rests several times as long as it queued, the queues stay short, and the disks
// are as busy as before. One slow read may have been a stall, so it takes two.
void Disks::note_large_read(Duration took) {
  const auto quickest = std::ranges::min_element(links_, {}, &Link::delay);
  const Duration expected = kUnqueuedLargeRead + 2 * std::min(quickest->delay(), kMostOwnLatency);
  const Duration queued = std::min(took, std::exchange(last_large_read_, took)) - expected;
  // A read that met no queue at all says more than one that met a short one.
  const Duration less = took < expected / 4 ? rest() / 16 : rest() * 2 / 3;
  const Duration lingering = rest() > kUnqueuedLargeRead ? less : 0us;
  rest_ = std::clamp<Duration>(kRestPerQueueing * queued, lingering, kLongestRest);
  if (queued > 0us) rest_ends_ = scheduler_.now() + kRestsRemembered * rest_;
}

// A host that reads seldom must not still be resting from an overload that ended long ago.
Duration Disks::rest() const { return scheduler_.now() < rest_ends_ ? rest_ : 0us; }

DiskStatus Disks::status(size_t place) const {
  using State = DiskStatus::State;
  const Link& link = links_[place];
  const std::string address = link.disk().address();
  if (auto trouble = link.trouble()) return {address, State::kUnreachable, *trouble};
  if (link.label().kind == Label::Kind::kBlank) return {address, State::kEmpty, "not formatted"};
  if (link.trusted()) return {address, State::kOk, ""};
  if (link.session() != 0 && link.stale()) {
    return {address, State::kStale,
            link.admitted() ? "it lost writes, and is catching up"
                            : "it is new, and is catching up. Every host must have its address"};
  }
  if (const auto why = identified() ? misfit(place, cluster_) : std::nullopt) {
    return {address, State::kForeign, "it " + *why};
  }
  return {address, State::kUnverified, "newly connected, and not yet compared with the others"};
}

std::optional<std::string> Disks::trouble() const {
  if (awaits_maintenance()) return std::string(kClosedForMaintenance);
  std::string faults;
  size_t working = 0;
  // While every disk answers, an audit takes only a moment.
  const bool auditing = identified() && is_everything(answering());
  for (size_t place = 0; place < size(); ++place) {
    const DiskStatus disk = status(place);
    if (disk.state == DiskStatus::State::kOk ||
        (auditing && disk.state == DiskStatus::State::kUnverified)) {
      ++working;
    } else {
      faults += fmt::format("; disk {} ({}): {}", place, disk.address, disk.detail);
    }
  }
  if (working >= majority()) return std::nullopt;
  return fmt::format("no majority of disks: {} of {} can be used{}", working, size(), faults);
}

}  // namespace tenure
