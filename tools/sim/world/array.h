#pragma once

#include <array>
#include <deque>
#include <list>
#include <optional>
#include <vector>

#include "disk/queue/queue.h"
#include "protocol/layout/header.h"
#include "sim/world/alarm.h"
#include "sim/world/context.h"
#include "sim/world/request.h"
#include "sim/world/storage.h"

namespace tenure::sim {

using judge::Traffic;

// The drain assumption's 2 s, on the least favourable clock. It is kept apart from the protocol's
// constant, so that a change there is noticed.
inline constexpr Duration kQuickestDrain = 1997ms;

struct Speed {
  Duration latency = 500us;
  Duration jitter = 200us;
  std::optional<double> iops;
  std::optional<double> mib_s;
  // The chance that a request, and again that its answer, is held up, and for how long at most.
  double straggling = 0;
  Duration straggle{};
  // The chance that a request for many sectors is served in pieces, up to a `jitter` apart.
  double tearing = 0;
  // How many small requests of other tenants wait in the queue at all times. It needs `iops`.
  uint32_t crowd = 0;
  // For kWrites, reads keep the speed that they had, and the queue keeps its rates.
  Traffic traffic = Traffic::kAll;
  // Whether a write to an image takes its share of `iops`, and does not only wait its turn.
  bool charges_images = false;
  // How long each write to an image is held back while the rest are served, as by a throttle.
  Duration holds_images{};
  // Whether each of the crowd's requests is another tenant's, with a turn of its own.
  bool crowd_of_hosts = false;
};

// What becomes of the traffic between a host and an array.
enum class Cut : uint8_t {
  kHoldRequests,  // They arrive when the cut is lifted.
  kLoseRequests,
  kHoldReplies,
  kLoseReplies,
  kErrors,
  kErrorsThatLand,  // The write fails, and lands later all the same.
};

// A host's requests that touch those sectors wait on the way.
struct Hold {
  Range sectors{0, 0};
  Traffic traffic = Traffic::kAll;
  bool refuses = false;  // The writes fail at once, and land all the same.
};

// Whose writes a drain check is long enough for: anybody's, or only some of its own host's.
enum class Check : uint8_t { kFull, kOwnWrites, kOwnPulses };

// One shared disk, and every host's path to it.
class Array {
 public:
  using Slowdown = std::list<Speed>::iterator;

  Array(Context& context, DiskNumber number, size_t hosts, SectorNo size, Speed speed,
        disk::Queue queue);
  Array(const Array&) = delete;

  DiskNumber number() const { return number_; }
  SectorNo size() const { return size_; }
  Storage& storage() { return storage_; }
  // Which part of the format that is, for a trace.
  std::string describe(SectorNo sector);
  bool up() const { return up_; }
  // Changes whenever the array breaks its connections.
  uint32_t session() const { return session_; }
  bool accepts(HostNumber host) const { return up_ && paths_[host].cuts.reads == Path::Cuts{}; }
  bool serves(HostNumber host) const {
    return up_ && paths_[host].cuts.writes == Path::Cuts{} && stalls_.writes == 0 &&
           !diversion(host);
  }
  bool serves_well(HostNumber host) const { return serves(host) && speeds_.size() == 1; }

  void submit(RequestPtr request);
  // The sender can send no more of this write, so it ends with the next drain check that is long
  // enough.
  void abandon(RequestPtr write);
  // A drain check that began at `since` could pass now. So writes that were abandoned by then must
  // land, unless they are in the queue: if the check has overtaken those, it is at fault.
  void end_writes_abandoned_by(Instant since, Check check, HostNumber checker);

  // Such writes may land in any order.
  bool may_be_to_the_cache(const Request& write);

  // The generation of an abandoned write that could still land among those of a new holder.
  std::optional<Generation> straggler_before(const ImageTag& holder) const;

  // Faults. Those of one kind may overlap.
  void cut(HostNumber host, Cut cut, Traffic traffic = Traffic::kAll);
  void mend(HostNumber host, Cut cut, Traffic traffic = Traffic::kAll);
  // Errors for the host's requests that touch those sectors.
  void fail_reads(HostNumber host, Instant until) { paths_[host].reads_fail_until = until; }
  void fail_sectors(HostNumber host, Range sectors, Traffic traffic, Instant until) {
    paths_[host].sector_faults.push_back({sectors, traffic, until});
  }
  // It lasts until the next such call.
  void hold_sectors(HostNumber host, Hold hold);
  bool holds_sectors(HostNumber host) { return paths_[host].hold.sectors.count > 0; }
  // Other requests overtake it. Zero undoes this.
  void delay_next_write(HostNumber host, Duration delay) { paths_[host].next_write_delay = delay; }
  // From its next connection, the host's address for this place leads to another disk, or to this
  // one again if that is null.
  void divert(HostNumber host, std::shared_ptr<Storage> to) { paths_[host].other = std::move(to); }
  void divert(HostNumber host, const Storage& to) { divert(host, std::make_shared<Storage>(to)); }
  // Every host's address for the disk, such as a link, is made to lead to another device.
  void relink() { ++device_; }
  uint64_t device() const { return device_; }
  const std::shared_ptr<Storage>& diversion(HostNumber host) const { return paths_[host].other; }
  void stall(Traffic traffic = Traffic::kAll);
  void resume(Traffic traffic = Traffic::kAll);
  Slowdown slow_down(Speed speed);
  void speed_up(Slowdown slowdown);
  void crash();
  void restart() { up_ = true; }

  // The lock traffic since the last call.
  judge::IoRecord take_io();
  // If set, it sees each request as it is sent.
  std::function<void(const Request&)> on_request;

 private:
  // What faults do to each kind of request.
  template <typename T>
  struct ByKind {
    const T& of(const Request& request) const { return request.writes() ? writes : reads; }
    void change(Traffic traffic, const auto& edit) {
      edit(writes);
      if (traffic == Traffic::kAll) edit(reads);
    }

    T reads{};
    T writes{};
  };

  struct SectorFault {
    Range sectors;
    Traffic traffic;
    Instant until;
  };

  struct Abandoned {
    RequestPtr write;
    Instant since;
  };

  struct Path {
    using Cuts = std::array<uint32_t, 6>;

    bool has(Cut cut, const Request& request) const {
      return cuts.of(request).at(static_cast<size_t>(cut)) > 0;
    }

    ByKind<Cuts> cuts;
    std::vector<SectorFault> sector_faults;
    Hold hold;
    Instant reads_fail_until{};
    Duration next_write_delay{};
    std::shared_ptr<Storage> other;
    std::vector<RequestPtr> held_requests;
    std::vector<RequestPtr> held_replies;
    // These are in abandoned_ too.
    std::deque<Abandoned> abandoned_writes;
    std::deque<Abandoned> abandoned_pulses;
  };

  const Speed& speed_of(Traffic traffic) const;
  const Speed& speed_for(const Request& request) const;
  Duration half_trip(const Request& request);
  void cross_path(RequestPtr request);
  void send_held_requests(Path& path);
  void enqueue(const RequestPtr& request);
  void take_turn(const RequestPtr& request);
  void set_rates();
  void top_up_crowd();
  void run_queue();
  void serve_after(Duration delay, RequestPtr request);
  void serve(RequestPtr request);
  bool fails(const Request& request) const;
  void tear(Request& request);
  void apply_next_piece(Request& request);
  void finish(Request& request);
  void reply(RequestPtr request);
  void park(RequestPtr request);
  Label label_under(const Request& write);
  bool may_be_a_pulse(const Request& write);
  std::deque<Abandoned>& ended_by(Check check, HostNumber checker);
  void end_now(Request& write);

  Context& context_;
  const DiskNumber number_;
  const SectorNo size_;
  Storage storage_;
  std::vector<Path> paths_;
  std::list<Speed> speeds_;  // The last that applies is in force.
  disk::Queue queue_;
  Alarm queue_alarm_{context_.timeline, [this] { run_queue(); }};
  uint32_t crowd_ = 0;
  std::vector<uint64_t> idle_tenants_;
  bool up_ = true;
  uint32_t session_ = 0;
  ByKind<uint32_t> stalls_;
  std::vector<RequestPtr> backlog_;
  std::deque<Abandoned> abandoned_;  // Oldest first.
  std::vector<RequestPtr> overdue_;
  uint64_t image_writes_ = 0;
  judge::IoRecord io_;
  uint64_t device_ = 0;
};

}  // namespace tenure::sim
