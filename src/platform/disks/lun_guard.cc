#include "platform/disks/lun_guard.h"

#include <algorithm>

#include "platform/disks/block_paths.h"

namespace tenure {

namespace fs = std::filesystem;

LunGuard::LunGuard(EventLoop& loop, IoThreads& threads, fs::path device,
                   std::function<void()> moved, std::shared_ptr<const Multipath> multipath,
                   Duration every)
    : loop_(loop),
      threads_(threads),
      device_(std::move(device)),
      moved_(std::move(moved)),
      multipath_(std::move(multipath)),
      every_(every),
      alarm_(loop.io(), [this] { ask(); }) {
  alarm_.set(kLongAgo);
}

void LunGuard::ask() {
  const auto resume = lifetime_.guard([this](const Findings& findings) {
    findings_.confirmed = findings.confirmed;
    alarm_.set(loop_.now() + every_);
    if (findings.moved) moved_();
  });
  threads_.run(IoThreads::Turn::kFirst,
               [resume, device = device_, multipath = multipath_, known = findings_] {
                 return std::bind_front(resume, ask_each_path(*multipath, device, known));
               });
}

LunGuard::Findings LunGuard::ask_each_path(const Multipath& multipath, const fs::path& device,
                                           Findings findings) {
  const std::vector<fs::path> stack = stack_of(device);
  for (const fs::path& path : paths_of(device)) {
    if (!is_up(path)) continue;
    const auto map = std::ranges::find_if(stack, [&](const fs::path& layer) {
      return is_multipath(layer) && std::ranges::count(paths_of(layer), path) > 0;
    });
    const Leads leads = multipath.leads(map != stack.end() ? *map : path, path);
    if (leads == Leads::kToItsLun) findings.confirmed.insert(path);
    if (leads != Leads::kElsewhere || !findings.confirmed.contains(path)) continue;
    if (map != stack.end()) multipath.fail(*map, path);
    findings.moved = true;
  }
  return findings;
}

}  // namespace tenure
