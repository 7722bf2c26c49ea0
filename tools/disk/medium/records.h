#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <mutex>
#include <optional>
#include <string>

#include "disk/medium/file.h"
#include "disk/medium/image_sector.h"

namespace tenure::disk {

// The disk's part of the history. Any thread may call.
class Records {
 public:
  // With an empty path, nothing is kept.
  Records(const std::filesystem::path& path, uint32_t disk);

  void image_write(const ImageTag& tag);
  // Makes the image writes so far durable.
  void sync();
  // Makes the file itself durable.
  void sync_folder() const;
  void count_read(uint64_t bytes) { reads_.add(bytes); }
  void count_write(uint64_t bytes) { writes_.add(bytes); }
  // Appends the counts since the last call.
  void io();

 private:
  struct Traffic {
    std::atomic<uint64_t> requests = 0;
    std::atomic<uint64_t> bytes = 0;

    void add(uint64_t size) {
      ++requests;
      bytes += size;
    }
  };

  void append(std::string_view event, uint64_t microseconds, std::string_view fields);

  uint32_t disk_;
  Traffic reads_;
  Traffic writes_;
  std::atomic<bool> unsynced_ = false;
  std::mutex mutex_;
  std::optional<File> file_;
  uint64_t file_bytes_ = 0;
  uint64_t seq_ = 0;
};

}  // namespace tenure::disk
