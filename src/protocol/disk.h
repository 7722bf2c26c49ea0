#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/time.h"

namespace tenure {

using SectorNo = uint64_t;
inline constexpr size_t kSectorBytes = 512;

// Whole sectors. Shared, because a request may outlive whoever made it.
using Buffer = std::shared_ptr<const Bytes>;

// One array, as the protocol sees it. It has no timeouts and never resends a request.
//
// Requests may be served in any order, and only single sectors are atomic. A callback runs at most
// once, and never from inside a call to this interface. It does not run if the answer is lost,
// until abort().
class Disk {
 public:
  virtual ~Disk() = default;

  // Requests made while connection() is 0 fail. An answer always comes from the connection that
  // was current when the request was made.
  virtual void read(SectorNo first, uint32_t count, std::function<void(Result<Buffer>)> done) = 0;
  // Success means durable. After a failure the write may still land.
  virtual void write(SectorNo first, Buffer data, std::function<void(Result<>)> done) = 0;

  // Lets go of every request in flight: each fails once this host can no longer send any of it.
  // A write that it is too late to stop may succeed.
  // This is no reconnection: connection() stays, and new requests wait until they can be sent.
  virtual void abort() = 0;
  // Whether this host can still send a write of an earlier daemon's, which nothing can abort. Once
  // false, it stays so.
  virtual bool has_orphaned_writes() const { return false; }
  // The same, but for those that are bound for a disk which the present one has replaced.
  virtual bool has_orphaned_writes_here() const { return has_orphaned_writes(); }
  // Says which Label::copy this connection's writes go to, before the first of them.
  virtual void note_copy(uint32_t /*copy*/) {}

  // 0 while there is no connection; the disk reconnects by itself. A new number means that the
  // connection broke, so the disk may have lost writes, or be another disk.
  virtual uint64_t connection() const = 0;
  // Sets the one listener for changes of connection().
  virtual void on_connection_change(std::function<void()> listener) = 0;

  // Valid while connected.
  virtual SectorNo size() const = 0;
  // Valid while connected. It differs once the address has come to lead to another device.
  virtual uint64_t device() const { return 0; }
  // Whether requests name it by a number that an array can give to another LUN, unseen. A file or
  // an NBD export stays the one that was opened.
  virtual bool is_numbered() const { return false; }
  // Valid while connected. The array's own name for the LUN, such as "naa.6001...", which every
  // host is told and no snapshot shares. Empty if it has none.
  virtual std::string wwid() const { return ""; }
  // How much of the device each sector takes.
  virtual size_t slot_bytes() const { return kSectorBytes; }
  // How much longer than other disks this one can take to work again after a cut.
  virtual Duration reconnection_lag() const { return {}; }
  // When a connection that images on this array may use last broke. Linux then sends its writes
  // again, and acknowledges them while their first copies may still land.
  virtual Time last_path_break() { return kLongAgo; }
  // How many requests this host's connections can now have in flight to the array. It fails, with
  // the remedy, if one of them cannot be counted.
  virtual Result<size_t> queue_depth() const { return 0; }
  // For messages: the address, and why there is no connection.
  virtual std::string address() const = 0;
  virtual std::string connection_error() const = 0;
};

}  // namespace tenure
