#include "daemon/holders/image_writers.h"

#include <unistd.h>
#include <xxhash.h>

#include <algorithm>

#include "daemon/holders/image_devices.h"
#include "images/open_files.h"
#include "platform/clock.h"
#include "platform/procfs.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLookAgainAfter = 1s;
constexpr std::string_view kProcess = "process ";
constexpr const char* kHiddenWriter = "a descriptor that /proc does not show";

uint64_t digest_of(uint64_t inode, const fs::path& path) {
  return XXH3_64bits_withSeed(path.c_str(), path.native().size(), inode) | 1;
}

bool is_same_file(const OpenImage& open, const ImageWriters::File& file) {
  fs::path path = open.path;
  if (open.inode == 0) return digest_of(0, path.filename()) == file.only_name;
  if (open.born != 0 && file.born != 0 && open.born != file.born) return false;
  if (digest_of(open.inode, std::to_string(open.file_system)) == file.with_file_system) return true;
  if (digest_of(open.inode, path.filename()) == file.with_name) return true;
  while (path.has_relative_path()) {
    path = path.parent_path();
    if (digest_of(open.inode, path) == file.with_mount) return true;
  }
  return false;
}

// One query's part in a walk of /proc.
struct Search {
  bool is_open() const { return writer.empty() && (devices || file.with_name != 0); }

  bool is_for(const OpenImage& open) const {
    return devices ? open.is_among(devices->all()) : open.is_unanswered || is_same_file(open, file);
  }

  ImageWriters::File file;
  std::optional<ImageDevices> devices;
  pid_t but = 0;
  std::string writer;
};

bool are_over(const std::vector<Search>& searches) {
  return std::ranges::none_of(searches, &Search::is_open);
}

std::vector<Search> look_at(std::vector<Search> searches, const std::vector<pid_t>& processes) {
  for (const pid_t pid : processes) {
    if (are_over(searches)) break;
    for (const OpenImage& open : open_files::writable_in(pid)) {
      for (Search& search : searches) {
        if (search.is_open() && pid != search.but && search.is_for(open))
          search.writer = fmt::format("{}{}", kProcess, pid);
      }
    }
  }
  return searches;
}

void look_at_all(std::vector<Search>& searches) {
  const auto look = std::bind_front(look_at, searches);
  for (const auto& found : procfs::look_side_by_side(procfs::other_processes(), look)) {
    for (size_t place = 0; place < searches.size(); ++place) {
      if (searches[place].writer.empty()) searches[place].writer = found[place].writer;
    }
  }
}

// A loop device on a device counts among its ImageDevices instead.
void look_at_the_kernel(std::vector<Search>& searches) {
  const auto is_for_a_file = [](const Search& search) {
    return search.is_open() && !search.devices;
  };
  if (std::ranges::none_of(searches, is_for_a_file)) return;
  for (const auto& [server, file] : open_files::served_by_kernel()) {
    for (Search& search : searches) {
      if (is_for_a_file(search) && search.is_for(file)) search.writer = server;
    }
  }
}

// A writer for each query, or an empty one. Unset if /proc could not be read.
std::optional<std::vector<std::string>> find(const std::vector<ImageWriters::Query>& queries,
                                             const std::vector<pid_t>& suspects) try {
  std::vector<Search> searches;
  for (const ImageWriters::Query& query : queries) {
    std::optional<ImageDevices> devices = ImageDevices::of({query.device});
    if (devices && devices->are_closed() && !ImageDevices::has_other_ways(query.device.number))
      devices.reset();
    searches.push_back({query.file, std::move(devices), query.but});
  }
  searches = look_at(std::move(searches), suspects);
  // A walk is no snapshot. During the first, a writer may fork and exit, or hand its descriptor to
  // a process that has been looked at.
  for (int pass = 0; pass < 2 && !are_over(searches); ++pass) look_at_all(searches);
  look_at_the_kernel(searches);
  std::vector<std::string> writers;
  std::ranges::transform(searches, std::back_inserter(writers), &Search::writer);
  return writers;
} catch (const std::system_error&) {
  return std::nullopt;
}

}  // namespace

ImageWriters::File ImageWriters::File::at(const Location& location) {
  const fs::path name = fs::path(location.file).filename();
  return {digest_of(location.inode, name), digest_of(location.inode, location.mount.folder),
          digest_of(location.inode, std::to_string(location.file_system)), location.born,
          digest_of(0, name)};
}

void ImageWriters::await(Query query, std::weak_ptr<void> owner, Report report) {
  look({std::move(query), std::move(owner), std::move(report), "", host_now()});
}

// Each count has a thread of its own, so that a hung file server holds up no other's images.
void ImageWriters::look(Waiter waiter) {
  if (waiter.owner.expired()) return;
  if (waiter.query.counted.handle.empty()) return search_for(std::move(waiter));
  const CountedFile file = waiter.query.counted;
  // What its report keeps alive must not be destroyed on a thread, so only the loop empties this.
  const auto kept = std::make_shared<Waiter>(std::move(waiter));
  const auto judge = lifetime_.guard([this, kept](CountedFile::Writers writers) {
    using enum CountedFile::Writers;
    Waiter counted = std::exchange(*kept, {});
    if (counted.owner.expired()) return;
    if (writers == kNone && counted.query.counted.has_one_count()) return counted.report("");
    counted.is_counted_open = writers == kSome;
    search_for(std::move(counted));
  });
  threads_.run(IoThreads::Turn::kLater, [judge, file] {
    return [judge = judge, writers = file.writers()]() mutable { judge(writers); };
  });
}

void ImageWriters::search_for(Waiter waiter) {
  next_.push_back(std::move(waiter));
  if (running_.empty()) next_search_.set(kLongAgo);
}

void ImageWriters::search() {
  running_ = std::exchange(next_, {});
  std::vector<Query> queries;
  std::ranges::transform(running_, std::back_inserter(queries), &Waiter::query);
  // A writer can stay for days, and its waiter looks every second.
  std::vector<pid_t> suspects;
  for (const Waiter& waiter : running_) {
    if (waiter.told.starts_with(kProcess))
      suspects.push_back(std::stoi(waiter.told.substr(kProcess.size())));
  }
  const auto end = lifetime_.guard(std::bind_front(&ImageWriters::end_search, this));
  threads_.run(IoThreads::Turn::kLater, [end, queries = std::move(queries), suspects] {
    return [end = end, writers = find(queries, suspects)]() mutable { end(writers); };
  });
}

void ImageWriters::end_search(const std::optional<std::vector<std::string>>& writers) {
  const bool was_resting = !resting_.empty();
  for (size_t place = 0; place < running_.size(); ++place) {
    Waiter& waiter = running_[place];
    if (waiter.owner.expired()) continue;
    std::string writer = writers ? (*writers)[place] : waiter.told;
    if (writers && writer.empty() && !waiter.is_counted_open) {
      waiter.report("");
      continue;
    }
    // It may just have closed the image, and a report would cost the holder its offer.
    if (writers && writer.empty() && host_now() >= waiter.began + kLookAgainAfter)
      writer = kHiddenWriter;
    if (!writer.empty() && std::exchange(waiter.told, writer) != writer) waiter.report(writer);
    resting_.push_back(std::move(waiter));
  }
  running_.clear();
  if (!was_resting && !resting_.empty()) end_of_rest_.set(host_now() + kLookAgainAfter);
  if (!next_.empty()) next_search_.set(kLongAgo);
}

void ImageWriters::look_again() {
  for (Waiter& waiter : std::exchange(resting_, {})) look(std::move(waiter));
}

}  // namespace tenure
