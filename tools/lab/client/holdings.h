#pragma once

#include <functional>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "lab/client/image_writer.h"
#include "lab/client/order.h"
#include "lab/records.h"

namespace tenure::lab {

struct Identity {
  judge::HostNumber host = 0;
  judge::Boot boot = 0;
};

struct Grant {
  std::string lease;
  uint64_t generation = 0;
};

// The leases that a client holds. Like a guest, it writes their images until it is told to stop,
// and never looks at their expiry.
class Holdings {
 public:
  // `release` gets leases whose writes have all ended, and whose `ended` is on record.
  // `offer` gets those that are being handed over instead, as the order for their receiver.
  Holdings(asio::io_context& io, Identity identity, const std::vector<std::string>& image_uris,
           RecordFile& records, std::function<void(std::vector<std::string>)> release,
           std::function<void(const Order&)> offer);

  // Writes and holds as the order says. The grants must be on record.
  void begin(std::vector<Grant> grants, const Order& order);
  // Passes over those that are not held.
  void end(const std::vector<std::string>& leases);
  void end_all();
  // Returns those that it does not hold. Of several shares of a lease, one goes.
  std::vector<std::string> hand_over(Order order);

  bool empty() const { return held_.empty(); }

 private:
  struct Holding {
    Grant grant;
    std::optional<Duration> hold;
    std::optional<Duration> write_every;
    bool shared = false;
    std::shared_ptr<const Order> handover;
    size_t open_writes = 0;
    bool ending = false;
  };
  using Batch = std::vector<std::shared_ptr<Holding>>;

  void keep_writing(Batch batch, Duration due, Duration every);
  void write(const std::shared_ptr<Holding>& holding);
  void end(const Batch& batch);
  void let_go(const Batch& batch);
  static void add_offer(const Holding& holding, std::vector<Order>& offers);

  asio::io_context& io_;
  Identity identity_;
  RecordFile& records_;
  std::function<void(std::vector<std::string>)> release_;
  std::function<void(const Order&)> offer_;
  std::vector<ImageWriter> disks_;
  std::unordered_multimap<std::string, std::shared_ptr<Holding>> held_;
};

}  // namespace tenure::lab
