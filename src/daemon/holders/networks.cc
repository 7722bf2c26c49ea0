#include "daemon/holders/networks.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/stat.h>

#include <cstring>
#include <future>
#include <map>
#include <mutex>
#include <set>
#include <vector>

#include "platform/procfs.h"

namespace tenure::networks {
namespace {

namespace fs = std::filesystem;

// Threads that outlive main() may still use these, so they are never destroyed.
struct Pins {
  std::mutex mutex;
  std::map<ino_t, std::weak_ptr<const FileDescriptor>> by_inode;
};
Pins& pins() {
  static Pins& all = *new Pins();
  return all;
}

// 0 if it has gone.
ino_t inode_of(const fs::path& link) {
  struct stat space{};
  return stat(link.c_str(), &space) == 0 ? space.st_ino : 0;
}

ino_t own_inode() { return inode_of("/proc/self/ns/net"); }

std::vector<Pin> pinned() {
  std::vector<Pin> found;
  const std::scoped_lock lock(pins().mutex);
  for (const auto& [inode, pin] : pins().by_inode) {
    if (Pin kept = pin.lock()) found.push_back(std::move(kept));
  }
  return found;
}

// A link to each namespace but the daemon's own, for each of its ways to be found.
std::vector<fs::path> links_to_others(const std::vector<Pin>& kept) {
  std::vector<fs::path> links;
  links.reserve(kept.size());
  for (const Pin& pin : kept) links.emplace_back(fmt::format("/proc/self/fd/{}", pin->get()));
  for (const fs::path& named : procfs::listing_of("/run/netns")) links.push_back(named);
  for (const fs::path& process : procfs::listing_of("/proc")) {
    if (std::isdigit(process.filename().native().front()) != 0) links.push_back(process / "ns/net");
  }
  std::erase_if(links, [own = own_inode()](const fs::path& link) {
    const ino_t inode = inode_of(link);
    return inode == 0 || inode == own;
  });
  return links;
}

// It leaves the calling thread in the last of them.
Result<> visit_others(const std::vector<fs::path>& links, const std::function<Result<>()>& visit) {
  std::set<ino_t> visited;
  for (const fs::path& link : links) {
    const FileDescriptor space(open(link.c_str(), O_RDONLY | O_CLOEXEC));
    struct stat status{};
    if (space && fstat(space.get(), &status) == 0 && !visited.insert(status.st_ino).second)
      continue;
    if (space && setns(space.get(), CLONE_NEWNET) == 0) {
      if (Result<> seen = visit(); !seen) return seen;
    } else if (errno == EMFILE || errno == ENFILE || errno == ENOMEM) {
      return failure("cannot enter {}: {}", link.string(), std::strerror(errno));
    }
  }
  return {};
}

}  // namespace

Pin pin_that_of(pid_t pid) {
  const std::string link = fmt::format("/proc/{}/ns/net", pid);
  const ino_t inode = inode_of(link);
  if (inode == 0 || inode == own_inode()) return nullptr;
  const std::scoped_lock lock(pins().mutex);
  std::erase_if(pins().by_inode, [](const auto& entry) { return entry.second.expired(); });
  if (Pin known = pins().by_inode[inode].lock()) return known;
  Pin pin = std::make_shared<FileDescriptor>(open(link.c_str(), O_RDONLY | O_CLOEXEC));
  if (!*pin) return nullptr;
  pins().by_inode[inode] = pin;
  return pin;
}

Result<> visit_each(const std::function<Result<>()>& visit) {
  const std::vector<Pin> kept = pinned();
  const std::vector<fs::path> links = links_to_others(kept);
  return visit().and_then([&] {
    if (links.empty()) return Result<>();
    return std::async(std::launch::async, visit_others, links, visit).get();
  });
}

}  // namespace tenure::networks
