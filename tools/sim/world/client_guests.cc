// A holder that leaves as a guest does, with a clean offer if it can: see Departure in the daemon.

#include "sim/world/clients.h"

namespace tenure::sim {
namespace {

constexpr Duration kLookEvery = 20ms;

}  // namespace

void Clients::prepare_to_leave(const std::string& lease, bool resends) {
  process_.run([this, lease, resends] {
    Holding* holding = active(lease);
    if (holding == nullptr || holding->writer == nullptr || holding->ask.shared ||
        std::exchange(holding->is_leaving, true))
      return;
    const auto break_path = [this, disk = context_.image_disk(lease)] {
      context_.reach("sim: a leaving guest's write is sent again");
      daemon_->break_a_path(disk);
    };
    holding->writer->watch(resends ? Step(break_path) : Step());
    ask([this, number = holding->number, disks = image_disks_of(*holding)](Call call) {
      const Departure departure{daemon_, daemon_->now()};
      daemon_->node().drain_for_clean_offer(departure.watched, disks);
      answer(call, [=, this] {
        if (const auto found = find(number); found != holdings_.end())
          found->second.departure = departure;
      });
    });
  });
}

DiskSet Clients::image_disks_of(const Holding& holding) const {
  return request_for(holding.ask).image_disks.value_or(~DiskSet());
}

// Any other end must drain, as the writer has forgotten its earlier failures.
void Clients::end_when_clean(uint64_t number, Instant deadline) {
  const auto found = find(number);
  if (found == holdings_.end()) return;
  const Holding& holding = found->second;
  if (!holding.on_offer || holding.departure.watcher != daemon_ || context_.now() > deadline)
    return end(number, ImageWrites::kAborted);
  ask([=, this, departure = holding.departure, disks = image_disks_of(holding)](Call call) {
    const bool clean = departure.watcher == daemon_ &&
                       daemon_->node().drain_for_clean_offer(departure.watched, disks).none();
    answer(call, [=, this] {
      const auto still = find(number);
      if (clean && still != holdings_.end() && still->second.on_offer)
        return end(number, ImageWrites::kEnded);
      process_.after(kLookEvery, [=, this] { end_when_clean(number, deadline); });
    });
  });
}

}  // namespace tenure::sim
