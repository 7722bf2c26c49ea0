#pragma once

#include <asio/steady_timer.hpp>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "disk/medium/image_sector.h"
#include "platform/disks/nbd_link.h"

namespace tenure::lab {

// One host's image writes to one disk. It knows when each has ended, and so can never land.
class ImageDisk {
 public:
  // With no answer for this long, a request is given up and its connection is aborted.
  static constexpr Duration kPatience = 5s;

  ImageDisk(asio::io_context& io, std::string uri) : io_(io), uri_(std::move(uri)) {}

  // `ended` runs once the write is acknowledged, or is known never to have been sent. After an
  // error or no answer, it runs once the connection is aborted and the disk passes a drain check.
  void write(SectorNo at, const disk::ImageSector& sector, std::function<void()> ended);

 private:
  struct OpenWrite {
    SectorNo at = 0;
    Buffer sector;
    Duration since{};
    std::function<void()> ended;
  };

  std::unique_ptr<NbdLink> connect(std::function<void()> ready, std::function<void()> broken);
  void send(uint64_t id);
  void watch_oldest();
  void abort_writes();
  void probe();
  void send_probe();
  void on_probe_answered();
  void on_probe_failed();

  asio::io_context& io_;
  std::string uri_;
  BufferPool pool_{io_};

  std::unique_ptr<NbdLink> writes_;
  std::map<uint64_t, OpenWrite> open_;  // Oldest first.
  uint64_t next_write_ = 0;
  bool watching_ = false;

  // The drain check has a connection of its own, so that it outlasts further aborts.
  std::unique_ptr<NbdLink> probes_;
  std::multimap<Duration, std::function<void()>> abandoned_;  // By the time of the abort.
  std::optional<Duration> steady_since_;  // The first answer of an unbroken run.
  Duration last_answer_{};
  asio::steady_timer probe_timer_{io_};
};

}  // namespace tenure::lab
