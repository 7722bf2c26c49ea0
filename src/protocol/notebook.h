#pragma once

#include <cstdint>
#include <cstring>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <type_traits>

namespace tenure {

// What a daemon's successor needs to carry on as the same incarnation. It outlives the process, but
// never the boot.
//
// Changes count from the next commit, all or none. Commit only between steps, and before anything
// that depends on them leaves the process. A successor then finds a state that this daemon was
// really in, and no earlier than any that a disk or a client has heard of.
class Notebook {
 public:
  // An upgraded daemon reads its predecessor's notes. A new kind of note, or a field at the end of
  // one, needs no new format if older daemons may ignore it.
  static constexpr uint32_t kFormat = 3;

  enum class Kind : char {
    kMember = 'm',     // The cluster and the host ID. Without it, nothing is held.
    kProgress = 'p',   // Renewals, versions, and the writes in flight.
    kPulses = 'u',     // The slots of the ring that are in use.
    kSpans = 'a',      // Those of its last two pulses, and what they go by.
    kStep = 'S',       // Which disks vote.
    kSightings = 't',  // When this host saw its peers' pulses.
    kProbation = 'b',  // Its doubt of disks that may have been restored, and the drains it owes.
    kEntries = 'e',    // By sector of the area.
    kHandover = 'o',   // By lease: the open offer, and the offer taken.
    kHolding = 'h',    // By lease: a grant that has not ended.
    kShare = 's',      // By lease: how many readers and offers its entry stands for.
    kStrays = 'd',     // By lease: the disks that must drain for holders that have ended.
    kClient = 'c',     // By client: its processes.
    kGrant = 'g',      // By client and number: a lease that it holds.
    kOffer = 'f',      // By client and lease: one that it has offered.
    kBundle = 'i',     // By client and lease: the leases that stand for its image.
    kWard = 'w',       // By ward and lease: either, for a process that has a proxy.
    kReleased = 'x',   // By ward and lease: the last grant that it has released.
    kReserved = 'W',   // By lease: one that stays on this host between two wards.
    kRoute = 'r',      // By disk: its address, and where that led.
    kReported = 'n',   // By lease: the newest term that a status has shown.
    kWill = 'l',       // Its head, its index, and the writes in flight.
    kRescue = 'q',     // By lease: one that has not ended.
    kRescuer = 'Q',    // By lease: the client that made its rescue.
    kTold = 'v',       // By lease: the newest term and value that a watch has told of.
  };

  class Keeper {
   public:
    virtual ~Keeper() = default;
    // Keeps `log` in the place of the last one, wholly or not at all. They share `same` bytes.
    virtual void keep(std::string_view log, size_t same) = 0;
    // From now on, a daemon of feature level 1 must find that it cannot read the log.
    virtual void bar_older_releases() {}
  };

  // A note's fields. Those that it lacks are left as they were.
  class Note {
   public:
    explicit Note(std::string_view bytes = {}) : rest_(bytes) {}
    template <typename... Fields>
    void get(Fields&... fields) {
      (take(fields), ...);
    }

   private:
    void take(std::string_view& text);
    void take(std::string& text);
    template <typename T>
    void take(T& value) {
      if (rest_.size() < sizeof value) return;
      rest_.remove_prefix(rest_.copy(reinterpret_cast<char*>(&value), sizeof value));
    }

    std::string_view rest_;
  };

  Notebook() = default;
  // `log` is what a keeper last kept for the incarnation, if there is one.
  explicit Notebook(Keeper& keeper, std::string log = {});
  Notebook(const Notebook&) = delete;

  // Each field is text, or a value with no padding or pointers.
  template <typename... Fields>
  void put(Kind kind, std::string_view key, const Fields&... fields) {
    const size_t length_at = begin_note(kind, key);
    (add(fields), ...);
    end_note(length_at);
  }
  void erase(Kind kind, std::string_view key) { put(kind, key); }
  // Forgets all but the routes, which belong to no ID.
  void clear();
  void commit();
  void bar_older_releases() {
    if (keeper_ != nullptr) keeper_->bar_older_releases();
  }
  // For notes that are cheaper to make once for each commit than once for each change.
  void before_each_commit(std::function<void()> last_notes) { last_notes_ = std::move(last_notes); }

  // The notes that it started with, by key.
  using Notes = std::map<std::string, Note>;
  Notes inherited(Kind kind) const;

 private:
  size_t begin_note(Kind kind, std::string_view key);
  void end_note(size_t length_at);
  void add(std::string_view text);
  void add(const std::string& text) { add(std::string_view(text)); }
  template <typename T>
  void add(const T& value) {
    static_assert(std::has_unique_object_representations_v<T> && !std::is_pointer_v<T>);
    log_.append(reinterpret_cast<const char*>(&value), sizeof value);
  }
  void compact();

  Keeper* keeper_ = nullptr;
  std::function<void()> last_notes_ = [] {};
  std::string inherited_;
  std::string log_;  // Each change, as a kind, a key and the fields. None means erased.
  size_t kept_ = 0;
  bool changed_ = false;
  size_t compacted_ = 0;
};

}  // namespace tenure
