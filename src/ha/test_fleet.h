#pragma once

// A fleet of real Services in virtual time. The leases behind them are a simple table, which counts
// what it is asked, and fails the test if a guest is started where it must not be.

#include <deque>

#include "base/test_env.h"
#include "ha/service.h"

namespace tenure::ha {

inline constexpr uint64_t kGiB = 1 << 30;

class TestFleet {
 public:
  static constexpr Duration kDrainTime = 2s;

  struct Guest {
    enum State : uint8_t { kRunning, kStopped, kLost, kRescued, kStarting };
    LostLease lease;
    State state = kRunning;
    HostId host = 0;
    bool kills_its_host = false;
    bool holds_up_claims = false;
    size_t starts = 0;
    Time started;
  };

  class Host final : public LocalDaemon, public Hypervisor {
   public:
    Host(TestFleet& fleet, HostId id) : id(id), fleet_(fleet) {}

    Task<Expected<Estates>> watch_estates(uint64_t seen) override;
    Task<Expected<LostList>> lost(LostQuery query) override;
    Task<Expected<Status>> status() override;
    Task<Expected<Status>> own_status() override;
    Task<Expected<std::vector<LostLease>>> guests_here() override;
    Task<Expected<uint64_t>> rescue(LostLease lease, Duration wait) override;
    Task<Expected<Definition>> definition(std::string lease, uint64_t generation) override;
    Task<Expected<>> settle(std::string lease, uint64_t generation, Success start) override;
    Task<Expected<>> give_back(std::string lease, uint64_t generation, std::string why) override;
    Task<Expected<std::vector<OpenRescue>>> open_rescues() override;
    Task<Expected<>> record_rescue(LostLease /*guest*/, bool /*runs*/) override { co_return {}; }
    Task<Expected<>> offer_room(HostFacts facts) override;

    bool can_start(const std::string& /*kind*/) const override { return true; }
    uint64_t room(uint64_t promised, uint64_t unclaimed) const override;
    Task<Result<>> start(std::string lease, uint64_t generation, Definition definition,
                         bool is_at_home) override;

    uint64_t used() const;
    Status status_now(bool with_hosts) const;

    const HostId id;
    const std::string name = fmt::format("host-{}", id);
    uint64_t memory = 1000 * kGiB;
    bool is_up = true;
    bool is_silent = false;  // It has stopped renewing, but has no verdict yet.
    Generation joined_at = 0;
    Generation died_at = 0;
    bool cordoned = false;
    bool fails_starts = false;
    bool is_old = false;          // Its daemon keeps no facts of it, and reads none of others.
    uint32_t counted_leases = 1;  // At its last renewal.
    Duration status_takes{};      // Beyond a round trip.
    DiskSet lacks;
    std::string labels;  // Its service reads them as it starts.
    std::optional<HostFacts> offer;
    std::set<Guest*> guests;
    std::vector<LostLease> stopped;  // An unchecked list takes these for paused.
    std::unique_ptr<Service> service;

   private:
    TestFleet& fleet_;
  };

  explicit TestFleet(size_t size);
  ~TestFleet();

  Host& host(HostId id) { return hosts[id - 1]; }
  Guest& add_guest(HostId host, int32_t priority = 0, uint64_t memory = kGiB);
  void add_guests(HostId host, size_t count);

  // Its verdict comes at once, and its arrays have drained kDrainTime later.
  void kill(HostId id);
  void boot(HostId id);
  void stop_service(HostId id);
  void stop(Guest& guest);

  // What the wills of those IDs have, or of all.
  LostList list_guests(const std::vector<HostId>& ids = {}) const;
  size_t count(Guest::State state) const;
  // Returns how long that took.
  Duration run_until_none_is_lost(Duration limit = 10min);
  size_t lines_with(std::string_view text);

  TestEnv env;
  HaConfig config;
  Duration start_time = 1s;
  std::string prefix = "vm-";  // Of new guests' leases.
  DiskSet stalled;             // These arrays do not drain, though hosts reach them.
  std::deque<Guest> guests;
  std::deque<Host> hosts;
  size_t ballots = 0;
  size_t names_checked = 0;
  size_t statuses = 0;
  size_t wills_read = 0;

 private:
  struct Will {
    uint64_t token = 0;
    std::vector<LostLease> leases;
    Time drained;
  };

  Wait round_trip() { return env.scheduler().sleep(5ms + env.scheduler().random_up_to(20ms)); }
  void move(Guest& guest, Guest::State state, HostId host);
  void lose(Guest& guest);
  Generation next_generation();
  Task<> sweep();

  std::map<std::string, Guest*> by_name_;
  std::map<HostId, Will> wills_;
  uint32_t outages_ = 0;  // How often most hosts have been down at once.
  uint64_t clock_ = 1;
  uint64_t token_ = 1;
  std::vector<HostId> doomed_;
  std::vector<std::string> log_;
  Signal changed_{env.scheduler()};
  Tasks tasks_;
};

}  // namespace tenure::ha
