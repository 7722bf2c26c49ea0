#pragma once

#include <map>
#include <memory>

#include "client/conversation.h"
#include "client/holdings.h"
#include "tenure/async_client.h"

namespace tenure {

// A client's open acquires. A grant reaches the caller only while it is sure to stand.
class Acquires {
 public:
  // Each decision is sound, and its lease has had no other.
  using OnDecisions = std::function<void(std::span<wire::Decision>)>;

  Acquires(Conversation& conversation, Holdings& holdings)
      : conversation_(conversation), holdings_(holdings) {}

  Expected<wire::Id> start(std::shared_ptr<const wire::Packed> leases,
                           std::chrono::microseconds wait, bool together, Caller caller,
                           OnDecisions on_decisions);
  // For every later request: see wire::Acquire::guest.
  void name_guest(std::string lease) { guest_ = std::move(lease); }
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
    std::vector<wire::Located> images;
    std::chrono::microseconds wait{};
    bool together = false;
    bool is_cancelled = false;
    wire::Id first_id = 0;  // The one that its caller knows it by.
    size_t attempts = 1;
    std::vector<uint32_t> places;  // Of its leases in the first attempt, unless this is that.
  };

  wire::Id id_now(wire::Id first_id) const;
  void forget(wire::Id id);
  Result<> ask_again(wire::Id id);
  Result<> fail_the_rest(wire::Id id, const Error& error);
  void disown(wire::Id id, const Open& open);
  Result<> on_reply(wire::Id id, wire::Reply& reply);
  Result<> deliver_if_fresh(wire::Decisions& reply, std::chrono::microseconds asked);
  Result<> deliver(wire::Decisions& reply);

  Conversation& conversation_;
  Holdings& holdings_;
  std::string guest_;
  std::map<wire::Id, std::shared_ptr<Open>> open_;
  std::map<wire::Id, wire::Id> asked_again_;  // The latest ID, by the first.
};

}  // namespace tenure
