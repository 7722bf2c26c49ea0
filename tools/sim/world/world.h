#pragma once

#include <deque>
#include <vector>

#include "protocol/admin/format.h"
#include "sim/world/array.h"
#include "sim/world/boot.h"
#include "sim/world/context.h"

namespace tenure::sim {

using Hosts = std::vector<HostNumber>;
using Disks = std::vector<DiskNumber>;

inline constexpr Grouping kNoCache{.cache_above = 0xffff};
// With this, even three hosts use the cache.
inline constexpr Grouping kTinyGroups{.group_size = 2, .gate_span = 2, .cache_above = 0};

struct Setup {
  uint64_t seed = 1;
  uint32_t hosts = 3;
  uint32_t disks = 3;
  Timers timers = *Timers::profile("default");
  Speed speed;
  disk::QueuePolicy queue = disk::QueuePolicy::kFifo;
  Hostility hostility;
  Tracing tracing;
  uint32_t queue_bound = kLeastQueueBound;
  Duration longer_fence{};  // The most that a host's fence time may become, if over the timers'.
  Grouping grouping;
  HostId ids = 0;  // If that is more than the hosts need, the rest lie behind gates.
  bool allows_no_wwid = false;
  bool head_start = true;  // Whether the disks are formatted on the first host that starts.
  Duration fence_limit{};  // If it is to be more than the timers can need.
  std::optional<Duration> vote_out_after;
  // If the number of disks is to change: the arrays that always have one, and all the images.
  DiskSet kept;
  bool starts_small = false;  // Only those are formatted, and they come first.

  // As formatted, but for the wills.
  Layout layout() const { return layout_of_ids(hosts, ids, grouping); }
  Duration longest_fence() const { return std::max(timers.claim_span().fence, longer_fence); }
  // The most disks that the cluster can do without.
  uint32_t minority() const { return (kept.any() ? kept.count() : disks) / 2; }
  uint32_t formatted() const { return starts_small ? kept.count() : disks; }
};

// Formatted disks, and hosts that can be started on them.
class World {
 public:
  explicit World(const Setup& setup);
  World(const World&) = delete;
  ~World() { context_.timeline.clear(); }

  const Setup& setup() const { return setup_; }
  Context& context() { return context_; }
  Instant now() const { return context_.now(); }
  Array& array(DiskNumber disk) { return arrays_.at(disk); }

  Hosts all_hosts() const;
  Disks all_disks() const;

  // Null if the host is down.
  Boot* boot(HostNumber host);
  // Every start of the host so far.
  std::deque<Boot>& boots(HostNumber host) { return hosts_.at(host); }
  Hosts hosts_up();
  Hosts members();
  // The host must be down.
  Boot& start(HostNumber host, BootOptions options = {});

  // A process with the host's paths, which nothing fences.
  Runtime& start_tool(HostNumber host);

  // The contents of another cluster's disk.
  const Storage& foreign_disk(DiskNumber disk) const { return foreign_.at(disk); }
  Storage blank_disk() { return Storage(++last_label_); }

  // Nothing runs after a failure, or after halt().
  bool halted() const { return halted_ || !context_.failures.empty(); }
  void halt() { halted_ = true; }
  void run_until(Instant end);
  void run_for(Duration length) { run_until(now() + length); }
  // Looks at the condition every `period`. Returns whether it came true within `limit`.
  bool run_until(const std::function<bool()>& condition, Duration limit, Duration period = 20ms);

 private:
  FormatOptions format_options();
  void format();

  const Setup setup_;
  Context context_;
  std::deque<Array> arrays_;
  std::deque<Runtime> tools_;
  std::vector<std::deque<Boot>> hosts_;
  std::vector<Storage> foreign_;
  uint32_t last_label_ = kMaxDisks;
  bool halted_ = false;
};

}  // namespace tenure::sim
