#include <algorithm>
#include <numeric>
#include <sstream>
#include <unordered_set>

#include "judge/files/json_lines.h"
#include "judge/files/workload.h"
#include "protocol/types.h"

namespace tenure::judge {
namespace {

constexpr Duration kHandoverWait = 30s;

template <typename T>
void drop_repeats(std::vector<T>& items) {
  if (items.size() < 2) return;
  std::unordered_set<T> seen(items.size());
  std::erase_if(items, [&](const T& item) { return !seen.insert(item).second; });
}

void check_between(Fields& fields, std::string_view key, std::optional<double> value, double least,
                   double most) {
  if (value && (*value < least || *value > most)) {
    fields.fail("\"{}\" must be from {} to {}, not {}", key, least, most, *value);
  }
}

void check_not_negative(Fields& fields, std::string_view key, std::optional<Duration> value) {
  if (value && *value < 0s) fields.fail("\"{}\" must not be negative", key);
}

void check_positive(Fields& fields, std::string_view key, std::optional<Duration> value) {
  if (value && *value <= 0s) fields.fail("\"{}\" must be above 0", key);
}

void check_number(Fields& fields, std::string_view kind, uint32_t number, uint32_t count) {
  if (number < count) return;
  fields.fail("{} {} is out of range: {}s are numbered from 0 to {}", kind, number, kind,
              count - 1);
}

void read_speed(Fields& fields, DiskSpeed& speed) {
  fields.optional("latency_ms", speed.latency_ms);
  fields.optional("jitter_ms", speed.jitter_ms);
  fields.optional("iops", speed.iops);
  fields.optional("mib_s", speed.mib_s);
  check_between(fields, "latency_ms", speed.latency_ms, 0, 1e9);
  check_between(fields, "jitter_ms", speed.jitter_ms, 0, 1e9);
  check_between(fields, "iops", speed.iops, 0.001, 1e12);
  check_between(fields, "mib_s", speed.mib_s, 0.001, 1e12);
}

void read_timers(Fields& fields, Element value, Cluster& cluster) {
  Duration renew{};
  Duration fence{};
  if (value.is_object()) {
    cluster.profile.clear();
    fields.nested("timers", value, [&](Fields& inner) {
      inner.required("renew", renew);
      inner.required("fence", fence);
    });
  } else {
    fields.convert("timers", value, cluster.profile);
  }
  auto timers = value.is_object() ? Timers::custom(renew, fence) : Timers::profile(cluster.profile);
  if (!timers) return fields.fail("{}", timers.error());
  cluster.timers = *timers;
}

void read_cluster(Fields& fields, Cluster& cluster) {
  if (fields.take("do")) return fields.fail("the first line must describe the cluster");
  fields.required("hosts", cluster.hosts);
  fields.optional("disks", cluster.disks);
  fields.optional("spare_disks", cluster.spare_disks);
  fields.optional("spare_luns", cluster.spare_luns);
  fields.optional("seed", cluster.seed);
  fields.required("duration", cluster.duration);
  fields.optional("down", cluster.down);
  if (auto disk = fields.take("disk")) {
    fields.nested("disk", *disk, [&](Fields& inner) {
      read_speed(inner, cluster.disk);
      inner.optional("queue", cluster.queue);
    });
  }
  if (auto timers = fields.take("timers")) read_timers(fields, *timers, cluster);

  check_between(fields, "hosts", cluster.hosts, 1, kMaxHostIds);
  check_between(fields, "disks", cluster.disks, 1, kMaxDisks);
  if (cluster.spare_disks != 0 && (cluster.spare_disks != 2 || cluster.disks + 2 > kMaxDisks))
    fields.fail(R"("spare_disks" must be 0, or 2 beside one or three disks)");
  check_not_negative(fields, "duration", cluster.duration);
  for (HostNumber host : cluster.down) check_number(fields, "host", host, cluster.hosts);
  drop_repeats(cluster.down);
  fields.refuse_the_rest("the cluster line");
}

class EventReader {
 public:
  EventReader(Fields& fields, const Cluster& cluster, Event& event)
      : fields_(fields), cluster_(cluster), event_(event) {}

  void read() {
    fields_.required("do", event_.action);
    if (!fields_.ok()) return;
    fields_.required("at", event_.at);
    fields_.optional("tag", event_.tag);
    read_own_fields();

    check_not_negative(fields_, "at", event_.at);
    check_not_negative(fields_, "wait", event_.wait);
    check_not_negative(fields_, "hold", event_.hold);
    check_not_negative(fields_, "for", event_.length);
    check_positive(fields_, "write_every", event_.write_every);
    fields_.refuse_the_rest(name_of(event_.action));
  }

 private:
  void read_own_fields() {
    switch (event_.action) {
      case Action::kAcquire:
        return read_acquire();
      case Action::kRelease:
        read_hosts();
        return read_leases();
      case Action::kHandover:
        return read_handover();
      case Action::kCampaign:
        return read_campaign();
      case Action::kKillHost:
        read_hosts();
        return fields_.optional("after_renewal", event_.after_renewal);
      case Action::kStartHost:
        return read_start_host();
      case Action::kStopHost:
      case Action::kUpgradeHost:
        return read_hosts();
      case Action::kFreezeHost:
        read_hosts();
        fields_.optional("only", event_.only);
        return fields_.required("for", event_.length);
      case Action::kKillDaemon:
        read_hosts();
        return fields_.optional("for", event_.length);
      case Action::kCut:
        return read_cut();
      case Action::kSlow:
        return read_slow();
      case Action::kStall:
        return read_disk_fault();
      case Action::kSnapshotDisk:
      case Action::kKillDisk:
      case Action::kRepairDisk:
      case Action::kRemoveDisk:
      case Action::kAddDisk:
        return read_disks();
      case Action::kReplaceDisk:
        if (!cluster_.spare_luns) fields_.fail(R"(the first line must have "spare_luns": true)");
        return read_disks();
      case Action::kGrow:
      case Action::kShrink:
        if (cluster_.spare_disks == 0) fields_.fail(R"(the first line must have "spare_disks": 2)");
        return;
      case Action::kRaiseLevel:
        return;
      case Action::kStartDisk:
        read_disks();
        return fields_.optional("state", event_.disk_state);
      case Action::kCorrupt:
        read_disks();
        return fields_.required("sector", event_.sector);
    }
  }

  void read_acquire() {
    read_hosts();
    read_leases();
    fields_.optional("wait", event_.wait);
    fields_.optional("hold", event_.hold);
    fields_.optional("write_every", event_.write_every);
    fields_.optional("together", event_.together);
    fields_.optional("shared", event_.shared);
  }

  void read_handover() {
    read_host(fields_, "from", event_.from);
    read_host(fields_, "to", event_.to);
    read_leases();
    event_.wait = kHandoverWait;
    fields_.optional("wait", event_.wait);
    if (event_.from == event_.to) fields_.fail("\"from\" and \"to\" are the same host");
  }

  void read_campaign() {
    read_hosts();
    fields_.required("election", event_.leases.emplace_back());
    fields_.optional("hold", event_.hold);
    check_names();
  }

  void read_start_host() {
    read_hosts();
    fields_.optional("host_id", event_.host_id);
    fields_.optional("clock_rate", event_.clock_rate);
    check_between(fields_, "host_id", event_.host_id, 1, kMaxHostIds);
    check_between(fields_, "clock_rate", event_.clock_rate, 0.01, 100);

    auto state = fields_.take("state");
    if (!state) return;
    if (!state->is_object()) return fields_.convert("state", *state, event_.host_state);
    // A moved disk's address has the host's name, which is then all that tells whose path it is.
    if (cluster_.spare_luns || cluster_.spare_disks > 0)
      fields_.fail("a cluster with spare disks or LUNs can have no clones");
    event_.host_state = HostState::kClone;
    fields_.nested("state", *state,
                   [&](Fields& inner) { read_host(inner, "clone_of", event_.clone_of); });
  }

  void read_disk_fault() {
    read_disks();
    fields_.required("for", event_.length);
    fields_.optional("only", event_.traffic);
  }

  void read_slow() {
    read_speed(fields_, event_.speed);
    read_disk_fault();
    if (event_.traffic == Traffic::kWrites && (event_.speed.iops || event_.speed.mib_s)) {
      fields_.fail(R"("iops" and "mib_s" cannot be for "only" writes, which queue with reads)");
    }
  }

  void read_cut() {
    read_hosts();
    read_disk_fault();
    fields_.optional("mode", event_.mode);
    if (!event_.all_hosts && event_.hosts.empty()) fields_.fail("\"hosts\" is empty");
  }

  void read_host(Fields& fields, std::string_view key, HostNumber& host) const {
    fields.required(key, host);
    check_number(fields, "host", host, cluster_.hosts);
  }

  void read_hosts() { event_.all_hosts = read_list("hosts", "host", cluster_.hosts, event_.hosts); }

  void read_disks() {
    if (!read_list("disks", "disk", cluster_.disks, event_.disks)) return;
    event_.disks.resize(cluster_.disks);
    std::iota(event_.disks.begin(), event_.disks.end(), 0);
  }

  // True if it says "all".
  bool read_list(std::string_view key, std::string_view kind, uint32_t count,
                 std::vector<uint32_t>& numbers) {
    auto value = fields_.take_required(key);
    if (!value) return false;
    if (std::string_view word; !value->get(word) && word == "all") return true;
    if (!value->is_array()) fields_.expected(key, "a list of numbers or \"all\"", *value);
    fields_.convert(key, *value, numbers);
    for (uint32_t number : numbers) check_number(fields_, kind, number, count);
    drop_repeats(numbers);
    return false;
  }

  void read_leases() {
    fields_.required("leases", event_.leases);
    check_names();
    drop_repeats(event_.leases);
  }

  void check_names() {
    for (const std::string& name : event_.leases) {
      if (auto valid = check_lease_name(name); !valid) return fields_.fail("{}", valid.error());
    }
  }

  Fields& fields_;
  const Cluster& cluster_;
  Event& event_;
};

Result<Workload> parse(std::istream& in) {
  Workload workload;
  bool has_cluster = false;
  Duration latest{};
  auto read = for_each_line(in, [&](Line line, Fields& fields) {
    if (!std::exchange(has_cluster, true)) return read_cluster(fields, workload.cluster);
    Event& event = workload.events.emplace_back(Event{.line = line});
    EventReader(fields, workload.cluster, event).read();
    if (event.at < latest) {
      fields.fail("time goes backwards: \"at\" is {}, after an event at {}", to_seconds(event.at),
                  to_seconds(latest));
    }
    latest = event.at;
  });
  if (!read) return tl::make_unexpected(read.error());
  if (!has_cluster) return failure("line 1: the workload is empty");
  return workload;
}

}  // namespace

Result<Workload> parse_workload(std::string_view text) {
  std::istringstream in{std::string(text)};
  return parse(in);
}

Result<Workload> read_workload(const std::filesystem::path& file) { return read_file(file, parse); }

}  // namespace tenure::judge
