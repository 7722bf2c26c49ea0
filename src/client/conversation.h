#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "client/daemon_link.h"

namespace tenure {

// The requests that are open on one connection. It hands each reply to whoever asked.
class Conversation {
 public:
  // Gets a request's replies until close(). An error of any kind comes as wire::Done, and closes
  // the request. A handler that fails has found a reply malformed, which ends the conversation.
  using Handler = std::function<Result<>(wire::Reply&)>;

  // `holds` tells whether the caller believes that it holds a lease.
  Result<> open(const std::string& path, std::function<bool()> holds = [] { return false; });
  // For a process that will hold nothing itself.
  Result<> open_unmarked(const std::string& path);
  int fd() const { return link_.fd(); }
  int socket() const { return link_.socket(); }
  const std::string& path() const { return link_.path(); }
  int marks() const { return link_.marks(); }
  Expected<> dispatch();
  bool has_leftovers() const { return link_.unanswered().frees_leases(); }

  wire::Id next_id() { return ++last_id_; }
  // For a request that has no answer of its own.
  Expected<> tell(const wire::Request& request);
  Expected<> start(wire::Id id, const wire::Request& request, Handler handler);
  bool is_open(wire::Id id) const { return open_.contains(id); }
  // Later replies are dropped.
  void close(wire::Id id) { open_.erase(id); }

  // For a request with one answer.
  template <typename Answer, typename Message>
  Expected<wire::Id> ask(Message message, std::function<void(Expected<Answer>)> done) {
    const wire::Id id = message.id = next_id();
    auto handler = [this, id, done = std::move(done)](wire::Reply& reply) -> Result<> {
      if (const Error* error = error_in(reply)) {
        done(tl::make_unexpected(*error));
        return {};
      }
      auto* answer = std::get_if<Answer>(&reply);
      if (answer == nullptr) return wrong_kind();
      close(id);
      done(std::move(*answer));
      return {};
    };
    return start(id, std::move(message), std::move(handler)).map([id] { return id; });
  }

  static const Error* error_in(const wire::Reply& reply);
  static Result<> wrong_kind() { return failure("tenured sent the wrong kind of answer"); }

 private:
  Result<> route(wire::Reply& reply);
  void break_off(const Error& error);
  void fail_up_to(wire::Id last, const Error& error);

  DaemonLink link_;
  std::optional<Error> broken_;
  wire::Id last_id_ = 0;
  std::map<wire::Id, std::shared_ptr<Handler>> open_;
};

}  // namespace tenure
