// Rewrites fields of the sectors under running nodes, with good checksums. Such disks lie, so the
// promises are void. But no node may crash, spin, break an invariant, or send a request past the
// end of a disk.

#include <fuzzer/FuzzedDataProvider.h>

#include <cstdio>
#include <cstdlib>

#include "protocol/layout/header.h"
#include "protocol/layout/reseal.h"
#include "sim/story.h"

namespace tenure::sim {
namespace {

constexpr int kMostSteps = 48;

class Session {
 public:
  explicit Session(FuzzedDataProvider& input) : input_(input) {
    if (!story_.start_all()) std::abort();
    story_.acquire(0, "a");
    story_.acquire(1, "b");
  }

  void step() {
    const HostNumber host = below(world_.setup().hosts);
    const std::string lease(1, static_cast<char>('a' + below(3)));
    if (!story_.up(host)) world_.start(host);
    Clients& clients = world_.boot(host)->clients();
    switch (below(10)) {
      case 0:
        clients.acquire({.lease = lease, .wait = 10s * below(2)});
        break;
      case 1:
        clients.release(lease);
        break;
      case 2:
        clients.status({}, [](const ClusterStatus&) {});
        break;
      case 3:
        story_.kill_host(host);
        break;
      case 4:
        story_.blip({host}, {below(3)});
        break;
      case 5:
        run_for(input_.PickValueInArray<Duration>({1ms, 300ms, 3s, 12s}));
        break;
      default:
        forge();
    }
    run_for(200us);
  }

  void run_for(Duration length) {
    for (const Instant end = world_.now() + length; world_.now() < end;) {
      world_.run_until(end);
      for (const std::string& failure : std::exchange(world_.context().failures, {})) {
        const auto says = [&](const char* words) {
          return failure.find(words) != std::string::npos;
        };
        if (!failure.ends_with("spins") && !says("of a disk with") && !says("logs: bug: "))
          continue;
        std::puts(failure.c_str());
        std::abort();
      }
    }
  }

 private:
  uint32_t below(uint32_t limit) { return input_.ConsumeIntegralInRange<uint32_t>(0, limit - 1); }

  SectorNo any_sector() {
    const Layout& layout = cluster_.layout;
    const HostId id = 1 + below(layout.host_ids);
    return input_.PickValueInArray<SectorNo>({layout.front().first + below(layout.front().count),
                                              layout.record(id), layout.area(id) + below(2),
                                              layout.notice_page(id), layout.marks()});
  }

  void forge() {
    const SectorNo address = any_sector();
    const DiskSet disks = 7 - below(7);
    const size_t offset = below(input_.ConsumeBool() ? 64 : kSectorBytes);
    const auto field =
        input_.ConsumeBytes<uint8_t>(std::min<size_t>(1 + below(16), kSectorBytes - offset));
    for (const DiskNumber disk : world_.all_disks()) {
      if (!disks[disk]) continue;
      Storage& storage = world_.array(disk).storage();
      Bytes bytes = *storage.read(address, 1);
      std::ranges::copy(field, bytes.data() + offset);
      const ClusterId cluster = Layout::kHeaders.contains(address) ? 0 : cluster_.id;
      storage.write(address, *reseal(sector_at(bytes, 0), cluster, address));
    }
  }

  FuzzedDataProvider& input_;
  World world_{{.timers = *Timers::custom(1s, 10s)}};
  Story story_{world_};
  const Cluster cluster_ =
      decode_headers(*world_.array(0).storage().read(Layout::kHeaders.first, 2)).cluster;
};

}  // namespace
}  // namespace tenure::sim

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace std::chrono_literals;
  FuzzedDataProvider input(data, size);
  tenure::sim::Session session(input);
  for (int left = tenure::sim::kMostSteps; left > 0 && input.remaining_bytes() > 0; --left) {
    session.step();
  }
  session.run_for(2s);
  return 0;
}
