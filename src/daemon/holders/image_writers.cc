#include "daemon/holders/image_writers.h"

#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <set>

#include "daemon/holders/image_devices.h"
#include "daemon/holders/procfs.h"
#include "daemon/wards/open_images.h"

namespace tenure {
namespace {

constexpr Duration kLookAgainAfter = 1s;

uint64_t digest_of(uint64_t inode, const std::filesystem::path& path) {
  return XXH3_64bits_withSeed(path.c_str(), path.native().size(), inode) | 1;
}

bool is_same_file(const OpenImage& open, const ImageWriters::File& file) {
  if (open.born != 0 && file.born != 0 && open.born != file.born) return false;
  if (digest_of(open.inode, std::to_string(open.file_system)) == file.with_file_system) return true;
  std::filesystem::path path = open.path;
  if (digest_of(open.inode, path.filename()) == file.with_name) return true;
  while (path.has_relative_path()) {
    path = path.parent_path();
    if (digest_of(open.inode, path) == file.with_mount) return true;
  }
  return false;
}

// Once its first thread has ended, only the others show its descriptors.
std::vector<OpenImage> images_of(pid_t pid) {
  for (const std::filesystem::path& task : procfs::listing_of(fmt::format("/proc/{}/task", pid))) {
    if (std::error_code ended;
        !read_symlink(task / "cwd", ended).empty() || ended != std::errc::no_such_file_or_directory)
      return images_writable_in(std::stoi(task.filename()));
  }
  return {};
}

// One query's part in a walk of /proc.
struct Search {
  bool is_open() const { return writer == 0 && (devices || query.file.with_name != 0); }

  bool is_for(const OpenImage& open) const {
    if (!open.is_writable) return false;
    return devices ? devices->all().contains(open.device) : is_same_file(open, query.file);
  }

  const ImageWriters::Query& query;
  std::optional<ImageDevices> devices;
  pid_t writer = 0;
};

std::vector<pid_t> all_processes() {
  std::vector<pid_t> all;
  for (const std::filesystem::path& entry : procfs::listing_of("/proc")) {
    const std::string name = entry.filename();
    pid_t pid = 0;
    std::from_chars(name.data(), name.data() + name.size(), pid);
    if (pid > 0 && pid != getpid()) all.push_back(pid);
  }
  return all;
}

bool descends_from(pid_t pid, pid_t ancestor) {
  while (pid != 0 && pid != ancestor) pid = procfs::parent(pid).value_or(0);
  return pid != 0;
}

bool is_beside_another_client(pid_t pid, const ImageWriters::Query& query) {
  const std::optional<wire::Mark>& holders = query.mark;
  // The holder's own child is in the holder's session, whoever else is.
  const bool is_holders =
      query.has_its_tag(pid) || (holders && wire::read_mark(pid).value_or(std::nullopt) == holders);
  return std::ranges::any_of(all_processes(), [&, session = getsid(pid)](pid_t other) {
    const std::optional<wire::Mark> mark = wire::read_mark(other).value_or(std::nullopt);
    return mark && mark != holders &&
           ((!is_holders && getsid(other) == session) || descends_from(other, pid));
  });
}

void inspect(pid_t pid, std::vector<Search>& searches) {
  std::optional<Birth> birth;
  std::optional<std::vector<OpenImage>> images;
  for (Search& search : searches) {
    if (!search.is_open() || pid == search.query.holder) continue;
    if (!birth) birth = {procfs::started(pid).value_or(0), pid};
    if (!search.query.granted.is_before(*birth) && !search.query.openers.include(pid)) continue;
    if (!images) images = images_of(pid);
    if (std::ranges::any_of(*images, std::bind_front(&Search::is_for, &search)) &&
        !is_beside_another_client(pid, search.query))
      search.writer = pid;
  }
}

// A writer for each query, or 0. Unset if /proc could not be read.
std::optional<std::vector<pid_t>> find(const std::vector<ImageWriters::Query>& queries) try {
  std::vector<Search> searches;
  for (const ImageWriters::Query& query : queries) {
    std::optional<ImageDevices> devices = ImageDevices::of({query.device});
    if (devices && devices->are_closed()) devices.reset();
    searches.push_back({query, std::move(devices)});
  }
  // A writer may fork and exit during the first pass.
  std::set<pid_t> seen;
  for (int pass = 0; pass < 2 && std::ranges::any_of(searches, &Search::is_open); ++pass) {
    for (const pid_t pid : all_processes()) {
      if (seen.insert(pid).second) inspect(pid, searches);
    }
  }
  std::vector<pid_t> writers;
  std::ranges::transform(searches, std::back_inserter(writers), &Search::writer);
  return writers;
} catch (const std::system_error&) {
  return std::nullopt;
}

}  // namespace

ImageWriters::File ImageWriters::File::at(const Location& location) {
  return {digest_of(location.inode, std::filesystem::path(location.file).filename()),
          digest_of(location.inode, location.mount.folder),
          digest_of(location.inode, std::to_string(location.file_system)), location.born};
}

void ImageWriters::await(Query query, std::weak_ptr<void> owner, Report report) {
  next_.push_back({std::move(query), std::move(owner), std::move(report)});
  if (running_.empty()) next_search_.set(kLongAgo);
}

void ImageWriters::search() {
  running_ = std::exchange(next_, {});
  std::vector<Query> queries;
  std::ranges::transform(running_, std::back_inserter(queries), &Waiter::query);
  const auto end = lifetime_.guard(std::bind_front(&ImageWriters::end_search, this));
  threads_.run(IoThreads::Turn::kLater, [end, queries = std::move(queries)] {
    return [end = end, writers = find(queries)]() mutable { end(writers); };
  });
}

void ImageWriters::end_search(const std::optional<std::vector<pid_t>>& writers) {
  std::vector<Waiter> unfinished;
  for (size_t place = 0; place < running_.size(); ++place) {
    Waiter& waiter = running_[place];
    if (waiter.owner.expired()) continue;
    const pid_t writer = writers ? (*writers)[place] : waiter.told;
    if (std::exchange(waiter.told, writer) != writer) waiter.report(writer);
    if (writer != 0) unfinished.push_back(std::move(waiter));
  }
  running_.clear();
  const Time due = next_.empty() ? host_now() + kLookAgainAfter : kLongAgo;
  std::ranges::move(unfinished, std::back_inserter(next_));
  if (!next_.empty()) next_search_.set(due);
}

}  // namespace tenure
