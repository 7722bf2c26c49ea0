#pragma once

#include <asio/steady_timer.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "platform/disks/nbd_link.h"
#include "protocol/io/drain_check.h"

namespace tenure::lab {

// A client's own drain check of one disk. It has a connection of its own to the disk's lock space,
// and probes the scratch sectors there.
class OwnDrain {
 public:
  // With no answer for `patience`, it starts again on a new connection.
  OwnDrain(asio::io_context& io, std::string uri, Duration patience)
      : io_(io), uri_(std::move(uri)), patience_(patience) {}

  // Calls `drained` once every write that has been aborted by now has ended.
  void await(std::function<void()> drained);

 private:
  static constexpr size_t kFirstRound = 4;

  void probe();
  void send_round();
  void on_round_answered(Time sent);
  void on_failure();
  void wake_at(Duration when, void (OwnDrain::*step)());

  asio::io_context& io_;
  std::string uri_;
  Duration patience_;
  BufferPool pool_{io_};
  std::unique_ptr<NbdLink> link_;
  DrainCheck check_;
  size_t round_size_ = kFirstRound;
  size_t unanswered_ = 0;
  std::multimap<Time, std::function<void()>> waiting_;  // By the time of the abort.
  asio::steady_timer timer_{io_};
  uint64_t timer_settings_ = 0;
};

}  // namespace tenure::lab
