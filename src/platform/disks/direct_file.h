#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "platform/disks/disk_options.h"
#include "platform/disks/nfs_watch.h"
#include "platform/disks/path_watch.h"
#include "platform/file_descriptor.h"

namespace tenure {

struct IoError {
  std::string message;
  // Only this one request went wrong, and the device can still be reached.
  bool answered = false;
  bool path_broke = false;
};
using IoResult = tl::expected<void, IoError>;

// A file or block device, open for uncached reads and durable writes. Every call may block for any
// time, the destructor included, and may come from any thread.
class DirectFile {
 public:
  // Suits the buffers of every device that open() accepts.
  static constexpr size_t kAlignment = 4096;

  static Result<DirectFile> open(const std::string& path, const DiskOptions& options);

  uint64_t bytes() const { return identity_.bytes; }
  // Offsets and lengths are multiples of this, which divides kAlignment.
  size_t sector_bytes() const { return sector_bytes_; }

  // Its folder in sysfs, if it is a block device.
  const std::filesystem::path& device() const { return device_; }
  // A LUN whose paths are all down does not say, so call this again after the first read.
  void learn_wwid();
  // See Disk::wwid.
  const std::string& wwid() const { return wwid_; }

  // Tells apart block devices, or the file systems that files are in.
  uint64_t medium() const { return device_.empty() ? identity_.device : ~identity_.instance; }

  // Both fail if the path no longer leads to what was opened, as it was then, or if the array has
  // been out of reach since. A write also fails if Linux may have sent it twice, because the first
  // copy can still land.
  IoResult read(uint64_t offset, std::span<uint8_t> into) const;
  IoResult write(uint64_t offset, std::span<const uint8_t> data) const;

 private:
  struct Identity {
    uint64_t device = 0;
    uint64_t instance = 0;  // The inode, or the number that the kernel gives each new medium.
    uint64_t bytes = 0;

    bool operator==(const Identity&) const = default;
  };

  DirectFile(std::string path, FileDescriptor file)
      : path_(std::move(path)), file_(std::move(file)) {}

  // Of the path, or of the open file if `path` is empty.
  Result<Identity> identify(const std::string& path) const;
  IoResult transfer(bool write, size_t bytes, const std::function<ssize_t()>& call) const;
  IoResult conclude(ssize_t moved, size_t wanted) const;

  std::string path_;
  FileDescriptor file_;
  Identity identity_;
  std::filesystem::path device_;
  std::string wwid_;
  std::unique_ptr<PathWatch> paths_;
  std::optional<NfsWatch> nfs_;
  std::vector<std::filesystem::path> nfs_folders_;
  std::shared_ptr<const WriteToken> token_;
  size_t sector_bytes_ = 0;
};

}  // namespace tenure
