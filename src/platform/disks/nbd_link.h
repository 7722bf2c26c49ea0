#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include "platform/alarm.h"
#include "platform/buffer_pool.h"
#include "platform/disks/nbd_cut_watch.h"
#include "platform/lifetime.h"
#include "protocol/disk.h"

struct nbd_handle;

namespace tenure {

struct NbdRequest {
  SectorNo first = 0;
  uint32_t read_sectors = 0;
  Buffer data;  // Set for a write.
  // Gets the sectors that were read or written.
  std::function<void(Result<Buffer>)> done;
};

// One NBD connection. It closes with a TCP reset, so that the kernel sends nothing more.
// Events and callbacks run from the loop, never from a call, and may destroy the link.
class NbdLink {
 public:
  struct Events {
    std::function<void()> ready;  // The handshake is done, and the server is fit for use.
    std::function<void(const std::string& reason)> broken;
    // If set: a network cut is over, but this connection would be slow to recover from it.
    std::function<void()> stuck;
  };

  NbdLink(asio::io_context& io, BufferPool& pool, const std::string& uri, Events events,
          bool read_only = false);
  ~NbdLink() { close(); }

  bool ready() const { return ready_; }
  SectorNo size() const;
  // The server takes only multiples of this.
  size_t block_bytes() const;
  size_t unanswered() const { return sent_.size() + finished_.size(); }

  // Only once ready.
  void send(NbdRequest request);

  // Returns the requests whose callbacks have not run. Destroy the link next.
  std::list<NbdRequest> close();

 private:
  // A request, with the memory that libnbd may use until it is answered or the link is closed.
  struct Sent {
    NbdRequest request;
    NbdLink* link = nullptr;
    std::list<Sent>::iterator place;
    size_t parts = 0;  // Those that are unanswered.
    std::string error;
  };

  static int on_completion(void* sent, int* error);

  size_t most_bytes() const;
  void end_part(Sent& sent);
  Result<> connect(const std::string& uri);
  Result<> check_server() const;
  void set_corked(bool corked);
  void watch();
  void on_readable();
  void note(int status);
  void report();

  BufferPool& pool_;
  Events events_;
  const bool read_only_;
  nbd_handle* nbd_ = nullptr;
  // A duplicate, because libnbd closes its own descriptor without telling us.
  asio::posix::stream_descriptor socket_;
  std::optional<CutWatch> cut_watch_;
  std::list<Sent> sent_;
  std::list<Sent> finished_;
  std::optional<std::string> broken_;
  bool ready_ = false;
  bool reading_ = false;
  bool writing_ = false;
  bool corked_ = false;
  Alarm report_later_;
  Lifetime lifetime_;
};

}  // namespace tenure
