// What a leader publishes, and a session's watches for it.

#include "daemon/sessions/session.h"

namespace tenure {

void Session::handle(wire::Publish& request) {
  const wire::Id id = request.id;
  if (refuse_if_expired(id)) return;
  if (const Grant* const grant = oldest_in_use(request.lease);
      grant != nullptr && id <= resent_ && id < grant->request)
    return refuse_if_failed(id, failure("the grant that it was meant for has ended"));
  const auto done = answer_after(1, std::make_shared<wire::Done>(id));
  const LeaseRequest lease{.name = request.lease, .value = request.value};
  const auto note_value = [&] {
    Grant& grant = *oldest_in_use(lease.name);
    if (!lease.value.empty() && !std::exchange(grant.has_value, true))
      note_grant(lease.name, grant);
  };
  refuse_if_failed(id, check_held({lease.name})
                           .and_then([&] { return places_.widen(peer_->user(), lease); })
                           .and_then([&] {
                             return host_.publish(bundles_.first_of(lease.name), lease.value, done);
                           })
                           .map(note_value));
}

void Session::handle(wire::Watch& request) {
  const wire::Id id = request.id;
  if (watches_.is_open(id)) return connection_.dismiss("a request reused an open request's ID");
  if (refuse_if_expired(id)) return;
  request.lease = bundles_.first_of(request.lease);
  refuse_if_failed(id, watches_.add(request, peer_->user(), peer_->pid()));
}

}  // namespace tenure
