// What a session asks about the cluster, and its operator's requests.

#include <algorithm>

#include "daemon/sessions/request_checks.h"
#include "daemon/sessions/session.h"
#include "images/image_question.h"
#include "images/leases.h"
#include "wire/setback_error.h"

namespace tenure {

void Session::handle(wire::AskStatus& request) {
  const User& user = peer_->user();
  size_t kept = bytes_to_keep(request.leases);
  for (const wire::Located& image : request.images) kept += bytes_to_keep(image.location);
  if (request.only_images || !request.images.empty())
    kept += request.leases.size() * bytes_to_keep(Location());
  const Result<> room = user.check_room(Users::kReports, 1).and_then([&] {
    return user.check_room(Users::kBytes, kept + Connection::kMaxUnreadBytes);
  });
  if (!room) return refuse_if_failed(request.id, room);
  const auto bytes = std::make_shared<Charge>(user, Users::kBytes, kept);
  auto answer = lifetime_.guard([this, id = request.id](Status status) {
    connection_.send(wire::StatusReply{id, std::move(status)});
  });
  const auto report = std::make_shared<Charge>(peer_->user(), Users::kReports);
  auto done = [report, bytes, answer](Status status) mutable {
    bytes->set(0);
    report->set(0);
    answer(std::move(status));
  };
  const auto is_an_images = [this](const std::string& name) {
    return bundles_.first_of(name) != name;
  };
  if (!request.leases.empty() && (request.only_images || !request.images.empty() ||
                                  std::ranges::any_of(request.leases, is_an_images)))
    return report_on_images(std::move(request), done);
  refuse_if_failed(request.id,
                   host_.status(std::move(request.leases), done,
                                {request.most_listed, request.only_holders}, user.privileged()));
}

// An image is listed by its identity, whichever path its holder gave.
void Session::handle(wire::AboutLost& request) {
  // A lease that has only an image goes by its path.
  request.lease = std::string(bundles_.first_of(request.lease));
  const bool forgets = request.action == wire::AboutLost::Action::kForget;
  if (request.images.empty() || (forgets && !peer_->privileged()))
    return lost_.serve(request, *peer_, token_);
  for (const auto& [index, location] : request.images) {
    if (location.error != 0)
      return refuse_if_failed(request.id, failure("{}", explain_unseen(location)));
  }
  const User& user = peer_->user();
  size_t kept = bytes_to_keep(request.query.names);
  std::vector<Location> locations;
  for (wire::Located& image : request.images)
    kept += bytes_to_keep(locations.emplace_back(std::move(image.location)));
  const Result<> room = user.check_room(Users::kReports, 1).and_then([&] {
    return user.check_room(Users::kBytes, kept);
  });
  if (!room) return refuse_if_failed(request.id, room);
  const auto list = [this, id = request.id, query = std::move(request.query), forgets,
                     name = request.lease,
                     bytes = std::make_shared<Charge>(user, Users::kBytes, kept),
                     report = std::make_shared<Charge>(user, Users::kReports)](
                        const std::vector<ImageFinder::Found>& found) {
    bytes->set(0);
    report->set(0);
    if (forgets)
      return forget_with_image(id, name, lease_of_identity(found.front().storage.identity));
    wire::AboutLost named{.id = id, .query = query};
    for (const ImageFinder::Found& image : found)
      std::ranges::copy(identity_leases(image.storage), std::back_inserter(named.query.names));
    lost_.serve(named, *peer_, token_);
  };
  host_.image_finder().find(std::move(locations), as_client(), lifetime_.guard(list));
}

void Session::handle(wire::AskEvents& request) {
  if (const Result<> room = peer_->user().check_room(Users::kReports, 1); !room)
    return refuse_if_failed(request.id, room);
  auto answer = lifetime_.guard([this, id = request.id](Result<wire::EventBatch> batch) {
    if (!batch)
      return connection_.send(wire::Done{id, Error{ErrorCode::kUnavailable, batch.error()}});
    batch->id = id;
    connection_.send(std::move(*batch));
  });
  const auto report = std::make_shared<Charge>(peer_->user(), Users::kReports);
  auto done = [report, answer](Result<wire::EventBatch> batch) mutable {
    report->set(0);
    answer(std::move(batch));
  };
  refuse_if_failed(request.id, host_.read_events(request, done));
}

void Session::handle(wire::RecordRescue& request) {
  const auto record = [&] { return host_.record_rescue(request.guest, request.runs); };
  const auto answer = [&] { connection_.send(wire::Done{request.id}); };
  refuse_if_failed(request.id, check_privileged().and_then(record).map(answer));
}

void Session::handle(wire::AskMetrics& request) {
  connection_.send(wire::MetricsReply{request.id, host_.metrics()});
}

void Session::handle(wire::Leave& request) {
  if (refuse_if_expired(request.id)) return;
  const auto done = lifetime_.guard([this, id = request.id] { connection_.send(wire::Done{id}); });
  refuse_if_failed(request.id, check_privileged().and_then([&] { return host_.leave(done); }));
}

static Host::Errand errand(auto method, auto... arguments) {
  return [=](Node& node, auto... rest) { (node.*method)(arguments..., std::move(rest)...); };
}

void Session::handle(wire::Cordon& request) {
  if (const Result<> named = check_host_name(request.host); !named)
    return refuse_if_failed(request.id, named);
  run_errand(request.id, errand(&Node::set_cordon, request.host, request.cordoned));
}

void Session::handle(wire::Fence& request) {
  if (const Result<> named = check_host_name(request.host); !named)
    return refuse_if_failed(request.id, named);
  run_errand(request.id, errand(&Node::fence, request.host));
}

void Session::handle(wire::FenceForCertain& request) {
  if (const Result<> named = check_host_name(request.host); !named)
    return refuse_if_failed(request.id, named);
  run_errand(request.id, errand(&Node::fence_for_certain, request.host, request.gives_order));
}

void Session::handle(wire::LimitTimers& request) {
  const std::chrono::milliseconds ride_out(request.ride_out_ms);
  run_errand(request.id, errand(&Node::limit_timers, ride_out));
}

void Session::handle(wire::SetTimers& request) {
  run_errand(request.id, errand(&Node::set_timers, std::chrono::milliseconds(request.ride_out_ms)));
}

void Session::handle(wire::RepairDisk& request) {
  run_errand(request.id, errand(request.vacated ? &Node::repair_vacated_disk : &Node::repair_disk,
                                request.disk));
}

void Session::handle(wire::DeclareDiskGone& request) {
  run_errand(request.id, errand(&Node::declare_disk_gone, request.disk));
}

void Session::handle(wire::ChangeVote& request) {
  run_errand(request.id, request.votes
                             ? errand(&Node::add_disk, request.disk)
                             : errand(&Node::remove_disk, request.disk, request.keep_out));
}

void Session::handle(wire::ChangeDisks& request) {
  const Result<Host::Errand> change = host_.change_of_disks(request);
  if (!change) return refuse_if_failed(request.id, tl::unexpected(change.error()));
  run_errand(request.id, *change);
}

void Session::run_errand(wire::Id id, const Host::Errand& errand) {
  if (refuse_if_expired(id)) return;
  const auto done = lifetime_.guard([this, id](const Chore<>& result) {
    connection_.send(result ? wire::Done{id} : wire::Done{id, to_error(result.error())});
  });
  const auto wanted = [this, alive = lifetime_.watch()] { return !alive.expired() && !ended_; };
  refuse_if_failed(
      id, check_privileged().and_then([&] { return host_.run_errand(errand, wanted, done); }));
}

Result<> Session::check_privileged() const {
  if (peer_->privileged()) return {};
  return failure("only root and the user that runs tenured may do that");
}

}  // namespace tenure
