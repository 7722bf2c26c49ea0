#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <string_view>

namespace tenure::disk {

// An open regular file. Failures throw, with the path and the cause.
class File {
 public:
  File(std::filesystem::path path, int flags);
  ~File();
  File(const File&) = delete;
  File& operator=(const File&) = delete;

  const std::filesystem::path& path() const { return path_; }
  uint64_t size() const;
  void resize(uint64_t bytes) const;
  // Fails if another process has locked it.
  void lock() const;
  void disable_readahead() const;

  void read(uint64_t offset, std::span<uint8_t> into) const;
  void write(uint64_t offset, std::span<const uint8_t> from) const;
  void append(std::string_view text) const;
  void sync() const;
  // Makes the file's name, or a new name beside it, durable.
  void sync_folder() const;

  // Visits each range [begin, end) that is not a hole.
  void for_each_extent(const std::function<void(uint64_t, uint64_t)>& visit) const;

 private:
  int64_t check(int64_t result, std::string_view action) const;

  std::filesystem::path path_;
  int fd_;
};

}  // namespace tenure::disk
