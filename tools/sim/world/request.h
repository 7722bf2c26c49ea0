#pragma once

#include <memory>
#include <string>
#include <vector>

#include "disk/queue/drain_witness.h"
#include "protocol/disk.h"
#include "protocol/types.h"
#include "sim/world/timeline.h"
#include "sim/world/traps.h"

namespace tenure::sim {

class Connection;
class Storage;

// What a holder writes to its image.
struct ImageTag {
  std::string lease;
  Generation generation = 0;
  bool shared = false;
};

// A read or a write, on its way from a connection through an array and back.
struct Request {
  enum class Kind : uint8_t { kRead, kWrite, kImageWrite };

  struct Piece {
    uint32_t offset;
    uint32_t count;
  };

  Kind kind = Kind::kRead;
  bool proves = false;  // It is the connection's own, and no client's.
  SectorNo first = 0;
  uint32_t count = 1;
  Buffer data;                    // To write, or as read.
  const ImageTag* tag = nullptr;  // For an image write.

  Connection* connection = nullptr;
  uint64_t id = 0;  // Within the connection.
  HostNumber host = 0;
  uint32_t session = 0;                // The array's, when the connection was made.
  uint32_t label = 0;                  // Of the storage that it had then.
  std::shared_ptr<Storage> diversion;  // Where the connection leads, if not to that storage.
  Instant sent{};
  disk::DrainWitness::Sending sending;

  bool deliverable = false;   // It has left the host, has not been lost, and is yet to be served.
  bool queued = false;        // It is in the array's queue, or in a stall's backlog.
  bool abandoned = false;     // Its sender has let go, so it is the array's to end.
  bool lingering = false;     // It waits for the last moment.
  bool unaided = false;       // It was abandoned in the queue, and has yet to have its turn.
  bool overdue = false;       // It was unaided when a drain check could pass.
  bool refused = false;       // Its only answer is an error, even if it lands.
  bool ended = false;         // For a write: in the sense of the drain assumption.
  std::vector<Piece> pieces;  // If it is torn: those that are left.
  Bytes so_far;               // Of a torn read.

  bool writes() const { return kind != Kind::kRead; }
};

using RequestPtr = std::shared_ptr<Request>;

}  // namespace tenure::sim
