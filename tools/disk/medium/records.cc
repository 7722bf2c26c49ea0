#include "disk/medium/records.h"

#include <fcntl.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "disk/clock.h"

namespace tenure::disk {
namespace {

constexpr uint64_t kPageBytes = 4096;

uint64_t now_microseconds() { return Clock::now().time_since_epoch() / 1us; }

}  // namespace

Records::Records(const std::filesystem::path& path, uint32_t disk) : disk_(disk) {
  if (!path.empty()) file_bytes_ = file_.emplace(path, O_WRONLY | O_CREAT | O_APPEND).size();
}

void Records::image_write(const ImageTag& tag) {
  const std::string lease = nlohmann::json(tag.lease).dump();
  const std::scoped_lock lock(mutex_);
  const uint64_t now = now_microseconds();
  // Following the clock keeps seq rising across restarts, whatever became of the files.
  seq_ = std::max(seq_ + 1, now);
  append("write", now,
         fmt::format(R"("seq":{},"lease":{},"generation":{})", seq_, lease, tag.generation));
  unsynced_ = true;
}

void Records::sync() {
  if (file_ && unsynced_.exchange(false)) file_->sync();
}

void Records::sync_folder() const {
  if (file_) file_->sync_folder();
}

void Records::io() {
  const std::scoped_lock lock(mutex_);
  append("io", now_microseconds(),
         fmt::format(R"("reads":{},"writes":{},"read_bytes":{},"written_bytes":{})",
                     reads_.requests.exchange(0), writes_.requests.exchange(0),
                     reads_.bytes.exchange(0), writes_.bytes.exchange(0)));
}

void Records::append(std::string_view event, uint64_t microseconds, std::string_view fields) {
  if (!file_) return;
  std::string line = fmt::format("{{\"ev\":\"{}\",\"t\":{}.{:06},\"disk\":{},{}}}\n", event,
                                 microseconds / 1'000'000, microseconds % 1'000'000, disk_, fields);
  // SIGKILL can end a write between two pages, so no record may span two.
  const uint64_t room = kPageBytes - file_bytes_ % kPageBytes;
  if (line.size() > room) line.insert(0, room, ' ');
  file_->append(line);
  file_bytes_ += line.size();
}

}  // namespace tenure::disk
