#include "platform/disks/direct_file.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <system_error>

#include "platform/deputy.h"
#include "platform/disks/local_layers.h"

namespace tenure {
namespace {

std::string last_error() { return std::generic_category().message(errno); }

Result<size_t> sector_of_device(int file, bool only_to_read) {
  int bytes = 0;
  int read_only = 0;
  if (ioctl(file, BLKSSZGET, &bytes) != 0 || ioctl(file, BLKROGET, &read_only) != 0) {
    return failure("{}", last_error());
  }
  if (read_only != 0 && !only_to_read) return failure("it is read-only");
  return bytes;
}

// Nothing if the file is not on NFS.
Result<std::optional<NfsWatch>> watch_nfs(int file) {
  struct statfs system{};
  struct statx facts{};
  if (fstatfs(file, &system) != 0 || statx(file, "", AT_EMPTY_PATH, STATX_MNT_ID, &facts) != 0) {
    return failure("{}", last_error());
  }
  if (system.f_type != NFS_SUPER_MAGIC) return std::nullopt;
  return NfsWatch::start(facts.stx_mnt_id, "/proc/self");
}

// Many file systems accept O_DIRECT and use their cache all the same.
Result<size_t> sector_of_file(int file, bool on_nfs) {
  if (on_nfs) return 512;
  struct statx facts{};
  if (statx(file, "", AT_EMPTY_PATH, STATX_DIOALIGN, &facts) != 0)
    return failure("{}", last_error());
  if ((facts.stx_mask & STATX_DIOALIGN) == 0 || facts.stx_dio_offset_align == 0) {
    return failure(
        "its file system does not promise direct I/O: use a block device, or a file on NFS, "
        "ext4 or XFS");
  }
  return facts.stx_dio_offset_align;
}

Result<> check_layers(const std::filesystem::path& device) {
  for (const std::filesystem::path& part : stack_of(device)) {
    if (const std::string layer = local_layer(part, dm_targets_of(part)); !layer.empty()) {
      return failure("it rests on {}, which keeps state that other hosts cannot see", layer);
    }
  }
  return {};
}

}  // namespace

void DirectFile::learn_wwid() {
  if (wwid_.empty() && !device_.empty()) wwid_ = unique_wwid_of(device_);
}

Result<DirectFile> DirectFile::open(const std::string& path, const DiskOptions& options) {
  // Opening some other kinds of file has effects: it would arm a watchdog.
  struct stat facts{};
  if (stat(path.c_str(), &facts) != 0) return failure("{}", last_error());
  const bool device = S_ISBLK(facts.st_mode);
  if (!device && !S_ISREG(facts.st_mode)) return failure("it is neither a file nor a block device");

  const int access = options.read_only ? O_RDONLY : O_RDWR | O_DSYNC;
  const int flags = access | O_DIRECT | O_CLOEXEC | (options.claim && device ? O_EXCL : 0);
  const int descriptor = ::open(path.c_str(), flags);
  if (descriptor < 0 && errno == EINVAL) return failure("its file system has no direct I/O");
  if (descriptor < 0 && errno == EBUSY) {
    return failure("it is mounted, part of another device, or listed twice");
  }
  if (descriptor < 0) return failure("{}", last_error());
  DirectFile file(path, FileDescriptor(descriptor));

  file.token_ = options.token;
  if (!device) {
    // A user who may only read it says nothing of what root may do.
    if (options.check_writable && ::access(path.c_str(), W_OK) != 0 &&
        (errno != EACCES || geteuid() == 0)) {
      return failure("it is read-only");
    }
    Result<std::optional<NfsWatch>> nfs = watch_nfs(descriptor);
    if (!nfs) return failure("{}", nfs.error());
    file.nfs_ = std::move(*nfs);
    file.nfs_folders_ = nfs_folders_of(path);
  }

  const Result<size_t> sector =
      device ? sector_of_device(descriptor, options.read_only && !options.check_writable)
             : sector_of_file(descriptor, file.nfs_.has_value());
  if (!sector) return failure("{}", sector.error());
  if (*sector > kAlignment) return failure("its sectors are over {} bytes", kAlignment);
  file.sector_bytes_ = *sector;
  const Result<Identity> identity = file.identify("");
  if (!identity) return failure("{}", identity.error());
  file.identity_ = *identity;
  if (!device) return file;
  file.device_ = options.sysfs /
                 fmt::format("dev/block/{}:{}", major(identity->device), minor(identity->device));
  file.learn_wwid();
  file.paths_ = std::make_unique<PathWatch>(file.device_);
  if (options.read_only) return file;
  return check_layers(file.device_).map([&] { return std::move(file); });
}

IoResult DirectFile::read(uint64_t offset, std::span<uint8_t> into) const {
  const std::array<long, 4> arguments{reinterpret_cast<long>(into.data()), std::ssize(into),
                                      static_cast<long>(offset)};
  return transfer(false, into.size(), [&] {
    return token_ ? call_by_deputy(SYS_pread64, file_.get(), arguments)
                  : pread(file_.get(), into.data(), into.size(), offset);
  });
}

IoResult DirectFile::write(uint64_t offset, std::span<const uint8_t> data) const {
  return transfer(true, data.size(), [&] {
    return token_ ? write_by_deputy(file_.get(), data, offset, token_->fd(),
                                    nfs_ ? WriteWait::kKillable : WriteWait::kUnkillable)
                  : pwrite(file_.get(), data.data(), data.size(), offset);
  });
}

IoResult DirectFile::transfer(bool write, size_t bytes,
                              const std::function<ssize_t()>& call) const {
  const PathWatch::Look before = paths_ ? paths_->recent() : nullptr;
  IoResult result = conclude(call(), bytes);
  if (!result && !result.error().answered) return result;
  const PathWatch::Look after = paths_ ? paths_->fresh() : nullptr;
  if ((paths_ && !paths_->confirm(*before, *after, !result)) || (nfs_ && nfs_->has_reconnected())) {
    return tl::make_unexpected(
        IoError{"it has been out of reach, and may have lost writes meanwhile", false, true});
  }
  if (!result || !write || !paths_ || !after->states.lost_a_write_since(before->states))
    return result;
  return tl::make_unexpected(
      IoError{"a path broke during a write, and may yet deliver a copy of it", true, true});
}

Result<DirectFile::Identity> DirectFile::identify(const std::string& path) const {
  struct statx facts{};
  if (statx(path.empty() ? file_.get() : AT_FDCWD, path.c_str(), AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
            STATX_TYPE | STATX_INO | STATX_SIZE, &facts) != 0) {
    return failure("{}", last_error());
  }
  if (!S_ISBLK(facts.stx_mode)) {
    return Identity{makedev(facts.stx_dev_major, facts.stx_dev_minor), facts.stx_ino,
                    facts.stx_size};
  }
  Identity identity{makedev(facts.stx_rdev_major, facts.stx_rdev_minor)};
  if (ioctl(file_.get(), BLKGETDISKSEQ, &identity.instance) != 0 ||
      ioctl(file_.get(), BLKGETSIZE64, &identity.bytes) != 0) {
    return failure("{}", last_error());
  }
  return identity;
}

// A file that was replaced still works through our descriptor, but hosts that open the path now
// get the new one. Looking after each request shows that it was served by the one they share.
IoResult DirectFile::conclude(ssize_t moved, size_t wanted) const {
  if (moved < 0 && errno == ENOBUFS)
    return tl::make_unexpected(IoError{"no AIO context is free: raise fs.aio-max-nr", true});
  if (moved < 0) {
    const bool answered = errno == ENODATA || errno == EILSEQ || errno == ENOSPC || errno == EDQUOT;
    return tl::make_unexpected(IoError{last_error(), answered});
  }
  if (!std::ranges::all_of(nfs_folders_, refresh_folder) || identify(path_) != identity_) {
    return tl::make_unexpected(IoError{"it was removed, replaced or resized"});
  }
  if (static_cast<size_t>(moved) != wanted) {
    return tl::make_unexpected(IoError{"it served only part of a request"});
  }
  return {};
}

}  // namespace tenure
