#include "daemon/holders/image_opens.h"

#include <fcntl.h>
#include <sys/fanotify.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <cstring>
#include <map>

#include "platform/clock.h"
#include "platform/deputy.h"

namespace tenure {
namespace {

// With a file server that does not answer.
constexpr Duration kPatience = 2s;
constexpr Duration kTendEvery = 1s;

// Returns the handle that its events will have, or nothing.
std::string mark(const FileDescriptor& group, const std::string& path) {
  constexpr long kOnlyToCompare = 0x200;  // AT_HANDLE_FID, which Linux 6.5 added.
  alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> room{};
  auto* const handle = reinterpret_cast<file_handle*>(room.data());
  const auto name = reinterpret_cast<long>(path.c_str());
  const auto find_handle = [&](long flags) {
    int mount = 0;
    handle->handle_bytes = MAX_HANDLE_SZ;
    return call_by_deputy(SYS_name_to_handle_at, group.get(),
                          {name, reinterpret_cast<long>(handle), reinterpret_cast<long>(&mount),
                           flags | AT_SYMLINK_FOLLOW}) == 0;
  };
  if (!find_handle(kOnlyToCompare) && !find_handle(0)) return "";
  if (call_by_deputy(SYS_fanotify_mark, group.get(), {FAN_MARK_ADD, FAN_OPEN, AT_FDCWD, name}) != 0)
    return "";
  return {room.data(), sizeof(file_handle) + handle->handle_bytes};
}

}  // namespace

void ImageOpens::Openers::add(pid_t pid) {
  constexpr size_t kMost = 256;
  if (are_too_many) return;
  pids.insert(pid);
  if (pids.size() < 2 * kMost) return;
  std::erase_if(pids, [](pid_t opener) { return kill(opener, 0) != 0 && errno == ESRCH; });
  are_too_many = pids.size() > kMost;
}

ImageOpens::Watch ImageOpens::watch(pid_t client, const Location& image, Watch earlier) {
  if (!threads_) threads_.emplace(loop_.io());
  if (!group_) {
    FileDescriptor made(fanotify_init(FAN_REPORT_FID | FAN_CLOEXEC | FAN_NONBLOCK, O_RDONLY));
    if (!made) return nullptr;
    group_ = std::make_shared<FileDescriptor>(std::move(made));
    next_tending_.set(host_now() + kTendEvery);
  }
  Watch record = std::make_shared<Record>(host_now() + kPatience);
  records_.push_back(record);
  const auto begin = [this, record, earlier = std::move(earlier)](const std::string& handle) {
    read_events();  // Those so far are not this grant's.
    record->handle = handle;
    record->ready_by = kLongAgo;
    if (earlier && earlier->handle == handle) record->openers = earlier->openers;
  };
  const std::string path =
      fmt::format("/proc/{}/root{}", client, image.file.empty() ? image.path : image.file);
  threads_->run(IoThreads::Turn::kLater, [group = group_, path, begin] {
    return std::bind_front(begin, mark(*group, path));
  });
  return record;
}

ImageOpens::Openers ImageOpens::openers_in(const Watch& watch) {
  if (!watch) return {};
  read_events();
  return watch->openers;
}

void ImageOpens::read_events() {
  // Enough for a full queue, so only a flood that goes on is left.
  constexpr int kMostReads = 128;
  constexpr size_t kHandleAt = sizeof(fanotify_event_metadata) + sizeof(fanotify_event_info_fid);
  std::multimap<std::string, pid_t> opens;  // By handle.
  bool has_lost_some = false;
  std::array<char, 32 << 10> bytes;
  for (int reads = 0; reads < kMostReads; ++reads) {
    const ssize_t count = read(group_->get(), bytes.data(), bytes.size());
    if (count <= 0) break;
    fanotify_event_metadata event{};
    for (ssize_t at = 0; at < count; at += event.event_len) {
      std::memcpy(&event, &bytes[at], sizeof event);
      has_lost_some |= (event.mask & FAN_Q_OVERFLOW) != 0;
      if (event.event_len <= kHandleAt) continue;
      file_handle head{};
      std::memcpy(&head, &bytes[at + kHandleAt], sizeof head);
      opens.emplace(std::string(&bytes[at + kHandleAt], sizeof head + head.handle_bytes),
                    event.pid);
    }
  }
  if (opens.empty() && !has_lost_some) return;
  for (const std::weak_ptr<Record>& weak : records_) {
    const Watch record = weak.lock();
    if (!record || record->handle.empty()) continue;
    record->openers.are_too_many |= has_lost_some;
    for (auto [open, end] = opens.equal_range(record->handle); open != end; ++open)
      record->openers.add(open->second);
  }
}

// A mark can be removed only by a path, which may have gone. So they all end with their group.
void ImageOpens::tend() {
  read_events();
  std::erase_if(records_, [](const std::weak_ptr<Record>& record) { return record.expired(); });
  if (!records_.empty()) return next_tending_.set(host_now() + kTendEvery);
  // Closing it takes a while.
  threads_->run(IoThreads::Turn::kLater, [group = std::move(group_)] { return [] {}; });
}

}  // namespace tenure
