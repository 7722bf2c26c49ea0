#pragma once

#include <libnbd.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <memory>
#include <string>

namespace blackbox {

using Sector = std::array<char, 512>;

// Writes a lease's tagged sector to a stand-in disk's image space, as a guest would.
class ImageWriter {
 public:
  ImageWriter(std::string uri, const std::string& lease, uint64_t generation,
              std::chrono::milliseconds patience);

  // Sends one write and waits for it. After an error or `patience`, it closes the connection.
  void write();
  // Sends one write and leaves it in flight. Returns its cookie, or -1.
  int64_t send();

  const Sector& sector() const { return sector_; }
  int acknowledged() const { return acknowledged_; }
  bool may_still_land() const { return sent_ > acknowledged_; }

 private:
  template <typename Done>
  bool poll_until(Done done);
  bool connect();

  std::string uri_;
  std::chrono::milliseconds patience_;
  Sector sector_{};
  std::unique_ptr<nbd_handle, decltype(&nbd_close)> connection_{nullptr, nbd_close};
  int sent_ = 0;
  int acknowledged_ = 0;
};

}  // namespace blackbox
