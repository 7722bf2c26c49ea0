#include "platform/disks/path_keeper.h"

#include <algorithm>

#include "platform/disks/block_paths.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

constexpr Duration kTick = 250ms;
// A new NVMe controller can appear at any time.
constexpr Duration kVisitEvery = 10s;
// multipathd can fail a mended path once more, on a check that began during the cut.
constexpr Duration kUntilMultipathdAgrees = 15s;
// iscsid's attempts to connect are up to 8 s apart. Its settings are the images' too, and it reads
// them only at a login.
constexpr Duration kIscsiLag = 8s;

}  // namespace

PathKeeper::PathKeeper(EventLoop& loop, IoThreads& threads, fs::path device,
                       std::function<bool()> is_stuck, std::shared_ptr<const Multipath> multipath)
    : loop_(loop),
      threads_(threads),
      device_(std::move(device)),
      is_stuck_(std::move(is_stuck)),
      multipath_(std::move(multipath)),
      alarm_(loop.io(), [this] { tick(); }) {
  alarm_.set(kLongAgo);
}

void PathKeeper::tick() {
  const Time now = loop_.now();
  const bool stuck = is_stuck_();
  if (!stuck && now < next_visit_) return alarm_.set(now + kTick);
  next_visit_ = now + kVisitEvery;
  const auto resume = lifetime_.guard([this](const Downs& downs, bool iscsi) {
    downs_ = downs;
    lag_ = iscsi ? kIscsiLag : Duration();
    alarm_.set(loop_.now() + kTick);
  });
  auto visit = [=, device = device_, multipath = multipath_, downs = downs_] {
    hasten_reconnects(device);
    return std::bind_front(resume,
                           stuck ? reinstate_returned(*multipath, device, downs, now) : downs,
                           std::ranges::any_of(paths_of(device), is_iscsi));
  };
  threads_.run(IoThreads::Turn::kFirst, std::move(visit));
}

PathKeeper::Downs PathKeeper::reinstate_returned(const Multipath& multipath, const fs::path& device,
                                                 Downs downs, Time now) {
  std::erase_if(downs,
                [&](const auto& down) { return now - down.second > kUntilMultipathdAgrees; });
  for (const fs::path& map : stack_of(device)) {
    if (!is_multipath(map)) continue;
    for (const fs::path& path : paths_of(map)) {
      if (!is_up(path)) {
        downs[path] = now;
      } else if (downs.contains(path) && multipath.leads(map, path) == Leads::kToItsLun) {
        multipath.reinstate(map, path);
      }
    }
  }
  return downs;
}

}  // namespace tenure
