// The faults stay within the safety assumptions. Clocks differ by less than 0.1%. Only one disk
// ever loses data, and a workload cannot know when it has caught up, so from then on no other disk
// goes down for everyone. Cuts could add up to that too, so by then one host is spared all faults.

#include "judge/generators/chaos.h"

#include <algorithm>
#include <set>

#include "protocol/layout/layout.h"

namespace tenure::judge {
namespace {

constexpr double kMostSkew = 0.0004;
constexpr double kFaultsPerFence = 6;
constexpr double kMostFaultFences = 1.5;
constexpr double kMostHold = 4;

class Chaos {
 public:
  explicit Chaos(Script& script)
      : script_(script),
        options_(script.options()),
        length_(options_.length.value_or(4 * script.fence())),
        names_(options_.names.value_or(2 * script.hosts())),
        forgetful_(script.below(script.disks())),
        forgets_at_(script.disks() >= 3 ? length_ * script.uniform(0.4, 0.8) : length_) {}

  double write() {
    const double rate = options_.rate.value_or(std::max(4.0, script_.hosts() / 2.0));
    for (double at : script_.arrivals(0, length_, rate)) request(at);
    for (double at : script_.arrivals(0, length_, kFaultsPerFence / script_.fence())) {
      host_fault(at);
    }
    // One after another, so that each disk is started by the event that was meant to.
    double at = pause();
    while (at < forgets_at_) at = disk_fault(at, forgets_at_, some_disks()) + pause();
    at = forgets_at_ < length_ ? forget(forgets_at_) + pause() : length_;
    while (at < length_) at = disk_fault(at, length_, {forgetful_}) + pause();
    return heal();
  }

 private:
  bool allows(std::string_view what) const {
    return std::ranges::count(options_.without, what) == 0;
  }
  bool allows(Action action) const { return allows(name_of(action)); }

  double pause() { return script_.uniform(0.1, 1) * script_.fence(); }

  // Mostly short enough to ride out, and sometimes longer than the fence time.
  double fault_length(double at, double limit) {
    const double fences =
        script_.chance(0.7) ? script_.uniform(0.01, 0.4) : script_.uniform(0.4, kMostFaultFences);
    return std::min(fences * script_.fence(), limit - at);
  }

  std::vector<DiskNumber> some_disks() {
    std::vector<DiskNumber> disks;
    const DiskNumber surely = script_.below(script_.disks());
    for (DiskNumber disk = 0; disk < script_.disks(); ++disk) {
      if (disk == surely || script_.chance(0.3)) disks.push_back(disk);
    }
    return disks;
  }

  Names some_names() {
    const uint32_t first = script_.below(names_);
    const uint32_t count = std::min(names_, script_.chance(0.8) ? 1 : 2 + script_.below(3));
    Names names;
    for (uint32_t i = 0; i < count; ++i) names.push_back(lease_name("vm", (first + i) % names_));
    return names;
  }

  void request(double at) {
    const HostNumber host = script_.below(script_.hosts());
    const double hold = options_.hold.value_or(script_.uniform(0.05, kMostHold));
    if (script_.chance(0.05) && allows(Action::kCampaign)) {
      Event& campaign = script_.add(at, Action::kCampaign, {host});
      campaign.leases = {lease_name("election", script_.below(2))};
      campaign.hold = from_seconds(hold);
      campaign.tag = "election";
      return;
    }

    const double wait = script_.chance(0.3) ? 0 : script_.uniform(0, 1.5 * script_.fence());
    Event& acquire =
        script_.acquire(at, {host}, some_names(), options_.wait.value_or(wait), "churn");
    acquire.hold = from_seconds(hold);
    acquire.write_every = from_seconds(script_.uniform(0.05, 0.5));
    acquire.together = acquire.leases.size() > 1 && script_.chance(0.5) && allows("together");
    acquire.shared = options_.shared && script_.chance(0.5);
    if (script_.chance(0.1) && allows(Action::kRelease)) {
      script_.add(at + hold / 2, Action::kRelease, {host}).leases = acquire.leases;
    } else if (script_.chance(0.1) && allows(Action::kHandover)) {
      Event& handover = script_.add(at + hold / 2, Action::kHandover);
      handover.from = host;
      handover.to = script_.other_host(host);
      handover.leases = acquire.leases;
      handover.wait = from_seconds(script_.uniform(0.5, 10));
      handover.tag = "handover";
    }
  }

  void host_fault(double at) {
    constexpr std::array kKinds = {Action::kKillHost,   Action::kStopHost, Action::kFreezeHost,
                                   Action::kKillDaemon, Action::kCut,      Action::kCut};
    const Action action = kKinds[script_.below(kKinds.size())];
    if (!allows(action)) return;
    const uint32_t count = 1 + script_.below(std::max(1U, script_.hosts() / 8));
    Hosts exposed = script_.all_hosts();
    if (forgets_at_ < length_ && at + kMostFaultFences * script_.fence() > forgets_at_) {
      exposed.pop_back();
    }
    Event& fault = script_.add(at, action, script_.sample(exposed, count));
    const double length = fault_length(at, length_);

    // A start is skipped if the fault did not bring the host down.
    double back = script_.fence() + 1;
    if (action == Action::kKillHost || action == Action::kStopHost) {
      back = length;
    } else if (action != Action::kKillDaemon || (script_.chance(0.7) && allows("restart"))) {
      fault.length = from_seconds(length);
    } else {
      stranded_.insert(fault.hosts.begin(), fault.hosts.end());
    }
    if (action == Action::kFreezeHost) fault.only = static_cast<Frozen>(script_.below(3));
    if (action == Action::kCut) {
      fault.disks = some_disks();
      fault.mode = static_cast<CutMode>(script_.below(3));
    }
    for (HostNumber host : fault.hosts) start_host(at + back, host);
  }

  void start_host(double at, HostNumber host) {
    Event& start = script_.add(at, Action::kStartHost, {host});
    start.clock_rate = 1 + script_.uniform(-kMostSkew, kMostSkew);
    if (script_.chance(0.4)) start.host_state = static_cast<HostState>(1 + script_.below(2));
    if (start.host_state == HostState::kClone) start.clone_of = script_.other_host(host);
    if (script_.chance(0.1)) start.host_id = 1 + script_.below(script_.hosts());
    if (start.host_id) stranded_.insert(host);
  }

  // Returns when the fault ends.
  double disk_fault(double at, double limit, const std::vector<DiskNumber>& disks) {
    constexpr std::array kKinds = {Action::kStall, Action::kSlow, Action::kKillDisk};
    const Action action = kKinds[script_.below(kKinds.size())];
    if (!allows(action)) return at;
    const double length = fault_length(at, limit);
    Event& fault = script_.disk_event(at, action, disks);
    if (action == Action::kKillDisk) {
      script_.disk_event(at + length, Action::kStartDisk, disks);
    } else {
      fault.length = from_seconds(length);
    }
    if (action == Action::kSlow) {
      fault.speed = {.latency_ms = script_.uniform(1, 200), .jitter_ms = script_.uniform(0, 200)};
    }
    if (disks.size() > script_.disks() / 2) {
      script_.add(at + script_.fence() + 1, Action::kStartHost, script_.all_hosts());
    }
    return at + length;
  }

  // Returns when the disk is back.
  double forget(double at) {
    const uint32_t kind = script_.below(3);
    if (kind == 0) {
      if (!allows(Action::kCorrupt)) return at;
      script_.disk_event(at, Action::kCorrupt, {forgetful_}).sector =
          Layout::kHeaders.first + script_.below(4 * script_.hosts());
      return at;
    }
    const bool empty = kind == 1;
    if (!allows(Action::kKillDisk) ||
        !allows(empty ? Action::kRepairDisk : Action::kSnapshotDisk)) {
      return at;
    }
    const double back = at + fault_length(at, length_);
    script_.disk_event(at, Action::kKillDisk, {forgetful_});
    script_.disk_event(back, Action::kStartDisk, {forgetful_}).disk_state =
        empty ? DiskState::kEmpty : DiskState::kSnapshot;
    if (!empty) {
      script_.disk_event(0, Action::kSnapshotDisk, {forgetful_});
      script_.disk_event(script_.uniform(0, at), Action::kSnapshotDisk, {forgetful_});
      return back;
    }
    const double repair = back + script_.uniform(0.05, 0.3) * script_.fence();
    script_.disk_event(repair, Action::kRepairDisk, {forgetful_});
    return repair;
  }

  // Once every reset is over, all hosts start, and every lease must be there to be had. A host that
  // may never join needs its power cut. That would free a lease that is stuck on it, so the other
  // hosts first take every lease without.
  double heal() {
    double at = length_ + script_.fence() + 2;
    if (!stranded_.empty() && allows(Action::kKillHost)) {
      Hosts others = script_.all_hosts();
      std::erase_if(others, [this](HostNumber host) { return stranded_.contains(host); });
      if (!others.empty()) at = start_and_take_all(at, others, "settled");
      script_.add(at, Action::kKillHost, Hosts(stranded_.begin(), stranded_.end()));
    }
    return start_and_take_all(at, script_.all_hosts(), "healed");
  }

  // Returns when every call has ended.
  double start_and_take_all(double at, const Hosts& takers, const std::string& tag) {
    const double wait = 2 * script_.fence() + 10;
    script_.add(at, Action::kStartHost, script_.all_hosts());
    std::vector<Names> shares = deal("vm", names_, takers.size());
    for (size_t place = 0; place < shares.size(); ++place) {
      Event& acquire = script_.acquire(at, {takers[place]}, std::move(shares[place]), wait, tag);
      acquire.hold = 200ms;
      acquire.write_every = 100ms;
    }
    return at + wait + 1;
  }

  Script& script_;
  const GeneratorOptions& options_;
  const double length_;
  const uint32_t names_;
  const DiskNumber forgetful_;
  const double forgets_at_;
  // May be up for good and never join: the daemon died unarmed, or it wants an ID that is in use.
  std::set<HostNumber> stranded_;
};

}  // namespace

double write_chaos(Script& script) { return Chaos(script).write(); }

}  // namespace tenure::judge
