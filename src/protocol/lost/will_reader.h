#pragma once

#include <map>

#include "base/batcher.h"
#include "protocol/lost/will_sectors.h"
#include "protocol/roster/roster.h"

namespace tenure::wills {

inline constexpr Duration kReadAgainAfter = 200ms;

// What the Sweeper has done. Any host may write it, and a late write only causes another sweep.
struct SweepNote {
  Generation began = 0;  // These two are by the generation clock.
  Generation heard = 0;
  bool done = false;
  DiskSet disks;
  std::array<uint32_t, kMaxDisks> losses{};  // The Marks::lost that have been made good.
  // For each disk, the `heard` of the last earlier note whose sweep had that disk.
  std::array<Generation, kMaxDisks> last_swept{};
};
Extent encode_sweep_note(const Cluster& cluster, const SweepNote& note);

struct FoundHead {
  std::optional<Head> head;  // The newest.
  DiskSet good;              // The disks that have a say.
  DiskSet shown_by;
  DiskSet written_to;  // By the ID's holder, which writes all that a head names first.
  DiskSet bare;        // Those that have a bare head, of any version.
  DiskSet unfilled;    // Those on which no holder says that it has filled the slots.
};
FoundHead find_head(const Reading& reading, const Layout& layout, HostId id);
// Its sectors, each from any disk that has it. Null if one is missing.
Buffer find_blob(const Reading& reading, Range space, const Blob& blob);

// Reads the wills' sectors. Audits do not cover those, so it has its own rule for when a disk's
// silence about one can be believed.
class WillReader {
 public:
  WillReader(Disks& disks, Roster& roster) : disks_(disks), roster_(roster) {}

  // Every holder of the ID up to this epoch has left or been reset.
  Epoch ended(HostId id) const;
  bool has_ended(HostId id, uint32_t revision, Epoch epoch) const {
    return revision < disks_.cluster().revision || epoch <= ended(id);
  }

  // Those on which every known loss has been made good.
  DiskSet swept() const;
  const std::array<uint32_t, kMaxDisks>& losses() const { return losses_; }
  const std::array<Generation, kMaxDisks>& last_swept() const { return last_swept_; }
  // The newest, without its losses and `last_swept`. It is not done until it reaches every host.
  Task<SweepNote> read_sweep_note(Lane lane = Lane::kHint);
  // Whether a note that is on these disks, of those that it is for, needs no other. A host that
  // lacks a disk learns only from the note that its own have been swept.
  bool reaches_every_host(DiskSet written, DiskSet meant) const;
  // Those that no sweep has covered since this host last connected to them. Only they can have
  // something that the other members cannot read.
  DiskSet awaiting_a_sweep() const;
  void note_swept(size_t place, uint64_t session) { swept_in_[place] = session; }

  // Whether copies from those disks show every write that was durable when the reading began.
  bool is_sure(const Reading& reading, DiskSet good) const;
  // Reads until that holds of each sector. With `pairs`, either of two neighbours will do.
  // Without, it waits for no disk to make up for a damaged copy, so the caller must ask `sound`.
  Task<Reading> read_surely(Ranges ranges, Lane lane, bool pairs = false);
  // The disks whose copies count, in telling whether that sector has been written. `unfilled` is as
  // in FoundHead.
  DiskSet sound(const Reading& reading, SectorNo sector, DiskSet unfilled = ~DiskSet()) const;
  // Whether some read cannot be sure here, and a peer has a disk that might make it so.
  bool lacks_a_peers_disk() const;

  struct Blobs {
    std::vector<Extent> extents;  // In order. One that was not found has no data.
    bool heard_every_disk = false;
  };
  Task<Blobs> read_blobs(HostId id, std::vector<Blob> blobs, Lane lane);
  // Those of one will that are asked for together share a read.
  Task<Buffer> read_blob(HostId id, Blob blob);
  Task<std::optional<std::string>> read_body(HostId id, Blob body);

 private:
  struct BlobReads {
    std::vector<Blob> wanted;
    std::optional<Batcher<std::shared_ptr<const Blobs>>> batcher;
  };

  bool has_had_a_sweeper() const;
  DiskSet settled_for_peers(Time by) const;
  void ask_peers();
  Task<> hear_a_peer(size_t place, uint64_t session);

  Disks& disks_;
  Roster& roster_;
  std::array<uint32_t, kMaxDisks> losses_{};
  std::array<Generation, kMaxDisks> last_swept_{};
  std::array<uint64_t, kMaxDisks> swept_in_{};  // Sessions.
  const Time joined_ = disks_.scheduler().now();
  DiskSet lately_swept_;                        // Since a fence time before that.
  std::array<uint64_t, kMaxDisks> asked_in_{};  // Sessions.
  size_t reads_in_vain_ = 0;                    // Those that have asked every disk, and go on.
  std::map<HostId, BlobReads> blob_reads_;
  Tasks tasks_;
};

Ranges in_order(std::vector<Range> ranges);

}  // namespace tenure::wills
