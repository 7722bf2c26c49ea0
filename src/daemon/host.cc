#include "daemon/host.h"

#include <fmt/format.h>

#include "daemon/images/hidden_aliases.h"
#include "images/leases.h"
#include "images/renames.h"
#include "monitor/event_wording.h"
#include "wire/translate.h"

namespace tenure {

Host::Host(EventLoop& loop, LockDisks addresses, Watchdog& watchdog, const NodeConfig& config,
           const EventFile& events, Handlers handlers)
    : loop_(loop),
      events_(events),
      handlers_(std::move(handlers)),
      name_(config.host_name),
      succeeds_(config.succeeds),
      notebook_(*config.notebook),
      places_(*config.places),
      node_(loop.scheduler(), config.places->pointers(), watchdog, config, node_events(addresses)),
      monitor_(loop.scheduler(), node_, *config.places),
      image_finder_(loop.io(), std::move(addresses)) {}

NodeEvents Host::node_events(LockDisks disks) {
  const auto expire = [this] {
    expired_ = true;
    handlers_.expired();
    events_.write("expired");
  };
  return {.joined = [this](HostId id) { events_.write("joined", id); },
          .expired = expire,
          .failed = [this](const std::string& why) { handlers_.ended(failure("{}", why)); },
          .renewed = [this](const Renewal& renewal) { monitor_.renewed(renewal); },
          .resumed = [this](HostId id) { events_.write("resumed", id); },
          .voting = [this] { events_.write("voting"); },
          .stepped = [disks](const ImageArrays& arrays) mutable { disks.set_arrays(arrays); }};
}

// No client was ever told of these grants, so nothing has been written under them.
void Host::release_unclaimed() {
  for (const Kept& relayed : relays_.resume()) claim(relayed);
  rescuers_.restore();
  std::erase_if(unclaimed_, [this](const Kept& kept) {
    const Rescuers::Rescuer* const rescuer = rescuers_.of(kept.lease);
    return rescuer != nullptr && lost().is_untaken(kept.lease, rescuer->generation);
  });
  for (const auto& [lease, generation, offered] : std::exchange(unclaimed_, {})) {
    if (!offered) lost().note_taker(lease, Taker::kUnanswered);
    if (offered) {
      node_.close_offer(lease, generation, [] {});
    } else if (const Result<> released = node_.release(lease, ImageWrites::kEnded, [] {});
               !released) {
      loop_.log(LogLevel::kError, released.error());
    }
  }
}

void Host::set_image_map(ImageMap map) {
  image_finder_.set_names(map.names);
  image_map_ = std::move(map);
}

Result<AcquireRequest> Host::request_for(const LeaseRequest& lease, Duration wait, int pid) const {
  Result<AcquireRequest> request = to_protocol(lease, wait);
  if (!request) return request;
  request->pid = pid;
  // The label of a share is only for the log.
  if (lease.shared && ImageLabel::in(lease.name, lease.value)) request->value.clear();
  if (!request->image_disks) request->image_disks = image_map_.find(known_as(lease), lease.image);
  return request;
}

Result<> Host::check_room(size_t leases) const {
  if (open_leases_ + together_.open_leases() + leases <= kMaxOpenLeases) return {};
  return failure("a host's clients may wait for at most {} leases", kMaxOpenLeases);
}

Node::RequestId Host::acquire(AcquireRequest request, std::function<void(AcquireResult)> done) {
  ++open_leases_;
  return node_.acquire(std::move(request), [this, done = std::move(done)](AcquireResult result) {
    --open_leases_;
    done(std::move(result));
  });
}

void Host::cancel(Node::RequestId request) {
  --open_leases_;
  node_.cancel(request);
}

Duration Host::time_left() {
  if (!node_.live()) return {};
  return std::max(node_.expiry() - loop_.now(), Duration());
}

Result<> Host::leave(std::function<void()> done) {
  if (leaving_) return failure("this host is already leaving");
  const Result<> started = node_.leave([this, done = std::move(done)] {
    loop_.log(LogLevel::kInfo, "left the cluster");
    events_.write("left");
    done();
    handlers_.ended({});
  });
  leaving_ = started.has_value();
  return started;
}

Result<> Host::open_report() {
  if (open_reports_ == kMaxOpenReports) {
    return failure("{} status and repair requests are open, which is the limit", kMaxOpenReports);
  }
  ++open_reports_;
  return {};
}

Result<> Host::status(std::vector<std::string> leases, std::function<void(Status)> done,
                      StatusScope scope, bool privileged) {
  return open_report().map([&] {
    auto close = [this, done = std::move(done)](Status status) {
      --open_reports_;
      done(std::move(status));
    };
    if (!leases.empty() || scope.only_holders)
      return read_status(std::move(leases), scope, std::move(close));
    statuses_.ask(std::to_string(scope.most_listed), privileged,
                  std::bind_front(&Host::read_status, this, leases, scope), std::move(close));
  });
}

void Host::read_status(std::vector<std::string> leases, StatusScope scope,
                       std::function<void(Status)> done) {
  if (leases.empty()) monitor_.check_sectors();
  auto finish = [this, lists_all = leases.empty(), done = std::move(done)](ClusterStatus cluster) {
    if (lists_all) hide_aliases(cluster.leases);
    Status status = to_client(std::move(cluster));
    status.host_name = name_;
    status.state = state();
    status.last_reset = last_reset_;
    status.unapplied = unapplied_;
    monitor_.complete(std::move(status), done);
  };
  node_.status(std::move(leases), std::move(finish), scope);
}

Result<> Host::list_lost(const LostQuery& query, bool privileged, LostCalls::Done<LostList> done) {
  const auto read = std::bind_front(&LostCalls::list, &lost(), query);
  if (!query.names.empty() || query.estates.size() == 1 ||
      query.scope == LostQuery::Scope::kGuestsHere) {
    read(std::move(done));
    return {};
  }
  return open_report().map([&] {
    lost_lists_.ask(fmt::format("{} {} {} {}", fmt::join(query.estates, ","), query.only_defined,
                                query.unchecked, static_cast<int>(query.scope)),
                    privileged, read, [this, done = std::move(done)](Answered<LostList> list) {
                      --open_reports_;
                      done(std::move(list));
                    });
  });
}

Result<> Host::read_events(const wire::AskEvents& question, monitor::Monitor::OnEvents done) {
  return open_report().map([&] {
    monitor_.read_events(question, [this, done = std::move(done)](Result<wire::EventBatch> batch) {
      --open_reports_;
      done(std::move(batch));
    });
  });
}

Result<> Host::record_rescue(const LostLease& guest, bool runs) {
  return check_lease_name(guest.name).map([&] {
    node_.record(runs ? monitor::restart_event(guest, name_) : monitor::give_up_event(guest));
  });
}

void Host::set_last_reset(std::string sentence, bool is_news) {
  if (is_news) node_.record(monitor::reset_event(sentence, name_));
  last_reset_ = std::move(sentence);
}

std::optional<Duration> Host::drain() {
  if (drain_) return drain_;
  if (const Vitals now = vitals(); now.cluster && now.renewed) drain_ = now.cluster->timers.drain;
  return drain_;
}

std::string Host::metrics() {
  return monitor_.metrics({name_, state(), open_leases_ + together_.open_leases(),
                           loop_.dropped_log_lines(), !last_reset_.empty()});
}

const char* Host::state() const {
  if (expired_) return "expired";
  if (leaving_) return "leaving";
  return node_.live() ? "joined" : "joining";
}

Result<Host::Errand> Host::change_of_disks(const wire::ChangeDisks& request) {
  const auto [leaving, joining] = std::pair(request.leaving.size(), request.joining.size());
  if (leaving == 1 && joining == 1) {
    return [request](Node& node, auto... rest) {
      node.replace_disk(request.leaving[0], request.joining[0], request.vacated,
                        std::move(rest)...);
    };
  }
  if (leaving == 0 && joining == 2 && request.joining[0] != request.joining[1]) {
    return [this, request](Node&, auto... rest) {
      errands_.spawn(add_disks(request.joining, std::move(rest)...));
    };
  }
  DiskSet places;
  for (const uint32_t place : request.leaving) {
    if (place >= kMaxDisks) return failure("there is no disk {}", place);
    places.set(place);
  }
  if (places.count() != 2 || leaving != 2 || joining != 0)
    return failure(
        "a cluster has 1, 3 or 5 disks, so add or remove two different ones, or replace one");
  return [places, vacated = request.vacated](Node& node, auto... rest) {
    node.remove_disks(places, vacated, std::move(rest)...);
  };
}

Task<> Host::add_disks(std::vector<std::string> addresses, Wanted wanted,
                       std::function<void(Chore<>)> done) {
  co_await scheduler().yield();
  std::vector<std::unique_ptr<Disk>> opened;
  std::vector<Disk*> fresh;
  for (const std::string& address : addresses) {
    DiskPlaces::Opened disk = co_await places_.open(fresh.size(), address);
    if (!disk) co_return done(setback(Setback::kRefused, disk.error()));
    fresh.push_back(opened.emplace_back(std::move(*disk)).get());
  }
  done(co_await await_callback<Chore<>>(
      scheduler(), [&](auto ended) { node_.add_disks(fresh, wanted, ended); }));
}

Result<> Host::run_errand(const Errand& errand, Wanted wanted, std::function<void(Chore<>)> done) {
  return open_report().map([&] {
    errand(node_, std::move(wanted), [this, done = std::move(done)](Chore<> result) {
      --open_reports_;
      done(std::move(result));
    });
  });
}

}  // namespace tenure
