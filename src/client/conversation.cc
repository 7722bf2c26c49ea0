#include "client/conversation.h"

#include "wire/mark.h"

namespace tenure {

Result<> Conversation::open(const std::string& path, std::function<bool()> holds) {
  return wire::mark_this_process().and_then([&] { return link_.open(path, std::move(holds)); });
}

Result<> Conversation::open_unmarked(const std::string& path) { return link_.open(path); }

Expected<> Conversation::dispatch() {
  while (!broken_) {
    auto reply = link_.receive();
    if (reply && !*reply) return {};
    const Result<> routed = reply ? route(**reply) : tl::make_unexpected(reply.error());
    if (!routed) break_off({ErrorCode::kDisconnected, routed.error()});
  }
  return tl::make_unexpected(*broken_);
}

Expected<> Conversation::tell(const wire::Request& request) {
  if (broken_) return tl::make_unexpected(*broken_);
  return link_.send(request).map_error(
      [](const std::string& why) { return Error{ErrorCode::kRefused, why}; });
}

Expected<> Conversation::start(wire::Id id, const wire::Request& request, Handler handler) {
  return tell(request).map([&] { open_[id] = std::make_shared<Handler>(std::move(handler)); });
}

const Error* Conversation::error_in(const wire::Reply& reply) {
  const auto* done = std::get_if<wire::Done>(&reply);
  return done != nullptr && done->error ? &*done->error : nullptr;
}

Result<> Conversation::route(wire::Reply& reply) {
  if (const auto* goodbye = std::get_if<wire::Goodbye>(&reply)) {
    const std::string why = "tenured ended the connection: " + goodbye->reason;
    if (!goodbye->up_to) return failure("{}", why);
    fail_up_to(*goodbye->up_to, {ErrorCode::kDisconnected, why});
    return {};
  }
  const wire::Id id = id_of(reply);
  if (id == 0 || id > last_id_) return failure("tenured answered a request that was never made");
  const auto open = open_.find(id);
  if (open == open_.end()) return {};
  const std::shared_ptr<Handler> handler = open->second;  // It may close its own request.
  if (error_in(reply) != nullptr) open_.erase(open);
  return (*handler)(reply);
}

void Conversation::break_off(const Error& error) {
  broken_ = error;
  fail_up_to(last_id_, error);
}

void Conversation::fail_up_to(wire::Id last, const Error& error) {
  while (!open_.empty() && open_.begin()->first <= last) {
    wire::Reply reply = wire::Done{open_.begin()->first, error};
    route(reply);
  }
}

}  // namespace tenure
