#pragma once

#include <list>
#include <map>
#include <memory>

#include "client/conversation.h"
#include "client/holdings.h"
#include "client/lookups.h"
#include "tenure/async_client.h"

namespace tenure {

// A client's open acquires. A grant reaches the caller only while it is sure to stand.
class Acquires {
 public:
  // Each decision is sound, and its lease has had no other.
  using OnDecisions = std::function<void(std::span<wire::Decision>)>;
  using Inodes = std::map<uint32_t, std::shared_ptr<void>>;  // By place: see keep_inode_of.

  Acquires(Conversation& conversation, Holdings& holdings, const Lookups& lookups)
      : conversation_(conversation), holdings_(holdings), lookups_(lookups) {}

  Expected<wire::Id> start(std::shared_ptr<const wire::Packed> leases,
                           std::chrono::microseconds wait, bool together, Caller caller,
                           OnDecisions on_decisions);
  // For every later request: see wire::Acquire::guest.
  void name_guest(std::string lease) { guest_ = std::move(lease); }
  // The same for wire::Acquire::is_admitted.
  void set_admitted(bool is_admitted) { is_admitted_ = is_admitted; }
  // A grant's path is looked up again. If a thread is the caller, that falls to it and no other.
  bool has_paths_to_check(wire::Id id) const;
  Result<> check_paths(wire::Id id);
  // These two return whether that was an open acquire.
  bool cancel(wire::Id id);
  bool abandon(wire::Id id);
  void abandon_all();
  // Whether a grant is held back. Only the daemon that made it, or its heir, may confirm it.
  bool confirming() const;

 private:
  struct Open {
    std::shared_ptr<const wire::Packed> leases;
    std::vector<bool> decided;
    size_t undecided = 0;
    std::chrono::microseconds asked;
    Caller caller = kAnyCaller;
    OnDecisions on_decisions;
    size_t confirming = 0;  // Replies whose grants are held back until they are confirmed.
    std::list<wire::Decisions> unchecked;  // Those of them that wait for check_paths.
    std::vector<wire::Located> images;
    Inodes inodes;
    std::chrono::microseconds wait{};
    bool together = false;
    bool is_cancelled = false;
    wire::Id first_id = 0;  // The one that its caller knows it by.
    size_t attempts = 1;
    std::vector<uint32_t> places;  // Of its leases in the first attempt, unless this is that.
  };

  wire::Id id_now(wire::Id first_id) const;
  void forget(wire::Id id);
  Expected<wire::Id> send(std::shared_ptr<const wire::Packed> leases,
                          std::vector<wire::Located> images, std::chrono::microseconds wait,
                          bool together, Caller caller, OnDecisions on_decisions);
  Result<> ask_again(wire::Id id, std::vector<wire::Located> images);
  Result<> fail_the_rest(wire::Id id, const Error& error);
  void disown(wire::Id id, const Open& open);
  Result<> on_reply(wire::Id id, wire::Reply& reply);
  Result<> deliver_if_fresh(wire::Decisions& reply, std::chrono::microseconds asked);
  Result<> deliver(wire::Decisions& reply);

  Conversation& conversation_;
  Holdings& holdings_;
  std::string guest_;
  bool is_admitted_ = false;
  const Lookups& lookups_;
  std::map<wire::Id, std::shared_ptr<Open>> open_;
  std::map<wire::Id, wire::Id> asked_again_;  // The latest ID, by the first.
};

}  // namespace tenure
