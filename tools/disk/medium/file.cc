#include "disk/medium/file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <unistd.h>

#include <cerrno>
#include <stdexcept>
#include <system_error>
#include <utility>

namespace tenure::disk {

namespace fs = std::filesystem;

File::File(fs::path path, int flags) : path_(std::move(path)) {
  if ((flags & O_DIRECTORY) == 0 && fs::exists(path_) && !fs::is_regular_file(path_)) {
    throw std::runtime_error(fmt::format("{} is not a regular file", path_.string()));
  }
  fd_ = check(::open(path_.c_str(), flags | O_CLOEXEC, 0666), "open");
}

File::~File() { ::close(fd_); }

uint64_t File::size() const { return check(::lseek(fd_, 0, SEEK_END), "measure"); }

void File::resize(uint64_t bytes) const { check(::ftruncate(fd_, bytes), "resize"); }

void File::lock() const {
  const int result = ::flock(fd_, LOCK_EX | LOCK_NB);
  if (result < 0 && errno == EWOULDBLOCK) {
    throw std::runtime_error(fmt::format("{} is in use by another process", path_.string()));
  }
  check(result, "lock");
}

void File::disable_readahead() const { ::posix_fadvise(fd_, 0, 0, POSIX_FADV_RANDOM); }

void File::read(uint64_t offset, std::span<uint8_t> into) const {
  const size_t got = check(::pread(fd_, into.data(), into.size(), offset), "read");
  if (got != into.size()) throw std::runtime_error(fmt::format("{} has shrunk", path_.string()));
}

// A short write is continued, so that a full file system fails under its own name.
void File::write(uint64_t offset, std::span<const uint8_t> from) const {
  for (size_t done = 0; done < from.size();) {
    done += check(::pwrite(fd_, &from[done], from.size() - done, offset + done), "write");
  }
}

void File::append(std::string_view text) const {
  while (!text.empty()) text.remove_prefix(check(::write(fd_, text.data(), text.size()), "write"));
}

void File::sync() const { check(::fdatasync(fd_), "sync"); }

void File::sync_folder() const {
  const File folder(fs::absolute(path_).parent_path(), O_RDONLY | O_DIRECTORY);
  folder.check(::fsync(folder.fd_), "sync");
}

void File::for_each_extent(const std::function<void(uint64_t, uint64_t)>& visit) const {
  for (off_t end = 0;;) {
    const off_t begin = ::lseek(fd_, end, SEEK_DATA);
    if (begin < 0 && errno == ENXIO) return;
    end = check(::lseek(fd_, check(begin, "scan"), SEEK_HOLE), "scan");
    visit(begin, end);
  }
}

int64_t File::check(int64_t result, std::string_view action) const {
  if (result >= 0) return result;
  const std::error_code cause(errno, std::generic_category());
  throw std::system_error(cause, fmt::format("cannot {} {}", action, path_.string()));
}

}  // namespace tenure::disk
