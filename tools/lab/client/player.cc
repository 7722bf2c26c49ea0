#include "lab/client/player.h"

#include "lab/os/clock.h"
#include "protocol/types.h"

namespace tenure::lab {
namespace {

judge::Outcome outcome_of(const Expected<uint64_t>& generation) {
  if (generation) return judge::Outcome::kGranted;
  if (generation.error().code == ErrorCode::kBusy ||
      generation.error().code == ErrorCode::kOutdated)
    return judge::Outcome::kBusy;
  if (generation.error().code == ErrorCode::kTimeout) return judge::Outcome::kTimeout;
  return judge::Outcome::kUnavailable;
}

// One that is used up is still a wait, so that it ends as a timeout and not as busy.
Duration wait_left(const Order& order) {
  if (order.wait == kNoWait || order.wait >= kWaitForever) return order.wait;
  return std::max(order.due + order.wait - now(), 1us);
}

void complain_of(const Expected<>& done) {
  if (!done) fmt::print(stderr, "a release or an offer failed: {}\n", done.error().message);
}

// libtenure takes only so many leases in one call.
template <typename Call>
void in_parts(std::span<const std::string> leases, Call call) {
  for (size_t first = 0; first < leases.size(); first += kMaxLeasesPerHost) {
    call(leases.subspan(first, std::min(kMaxLeasesPerHost, leases.size() - first)));
  }
}

}  // namespace

Player::Player(asio::io_context& io, Options options, std::function<void(const Order&)> tell_lab)
    : io_(io),
      options_(std::move(options)),
      tell_lab_(std::move(tell_lab)),
      records_(options_.record_file),
      holdings_(
          io, options_.identity, options_.image_uris, records_,
          [this](std::vector<std::string> leases) { release(std::move(leases)); },
          [this](const Order& present) { offer(present); }) {}

Player::~Player() { daemon_ready_.release(); }

void Player::obey(Order order) {
  switch (order.kind) {
    case Order::Kind::kConnect:
      return connect();
    case Order::Kind::kAcquire:
    case Order::Kind::kCampaign:
    case Order::Kind::kPresent:
      return ask(std::make_shared<Request>(Request{std::move(order), now()}));
    case Order::Kind::kRelease:
      close_offers(order);
      return holdings_.end(order.leases);
    case Order::Kind::kOffer:
      return begin_handover(std::move(order));
    case Order::Kind::kCloseOffer:
      return close_offers(order);
    case Order::Kind::kNotHeld:
      return;
    case Order::Kind::kStop:
      return stop();
  }
}

void Player::connect() {
  // The library finds a daemon's successor by itself.
  if (daemon_ && *daemon_) return;
  daemon_ = AsyncClient::connect(options_.daemon_socket);
  if (*daemon_) {
    daemon_ready_.assign((*daemon_)->fd());
    poll_daemon();
  }
  for (const RequestPtr& request : std::exchange(early_, {})) {
    if (std::exchange(request->waits_for_daemon, false)) ask(request);
  }
}

void Player::poll_daemon() {
  daemon_ready_.async_wait(daemon_ready_.wait_read, [this](std::error_code) {
    const auto connected = (*daemon_)->dispatch();
    if (connected) return poll_daemon();
    // The holdings go on: a guest does not notice that the daemon has died.
    daemon_ready_.release();
    daemon_ = tl::make_unexpected(connected.error());
  });
}

void Player::ask(const RequestPtr& request) {
  if (!daemon_) return wait_for_daemon(request);
  if (!*daemon_) return fail(*request, request->order.leases, daemon_->error());
  if (request->order.together) return void(call(request, request->order.leases));
  in_parts(request->order.leases, [&](auto leases) { call(request, leases); });
}

void Player::wait_for_daemon(const RequestPtr& request) {
  request->waits_for_daemon = true;
  early_.push_back(request);
  run_at(io_, request->order.due + std::min(request->order.wait, kWaitForever), [this, request] {
    if (!std::exchange(request->waits_for_daemon, false)) return;
    fail(*request, request->order.leases, {ErrorCode::kUnavailable, "the daemon has not started"});
  });
}

std::optional<AsyncClient::RequestId> Player::call(const RequestPtr& request,
                                                   std::span<const std::string> leases) {
  std::vector<LeaseRequest> wanted;
  for (const std::string& lease : leases) {
    std::vector<uint32_t> image_disks;
    if (request->order.kind != Order::Kind::kCampaign) {
      image_disks.push_back(judge::image_disk(lease, options_.image_uris.size()));
    }
    wanted.push_back({lease, std::move(image_disks)});
    wanted.back().shared = request->order.shared;
    if (request->order.kind == Order::Kind::kPresent)
      wanted.back().presents = request->order.generations.at(&lease - request->order.leases.data());
  }
  const auto id = std::make_shared<AsyncClient::RequestId>();
  auto on_some = [this, request, id, undecided = leases.size()](auto results) mutable {
    undecided -= results.size();
    if (undecided == 0) open_calls_.erase(*id);
    request->order.line == 0 ? on_taken_back(*request, results[0]) : on_results(*request, results);
  };
  const Duration wait = wait_left(request->order);
  const auto sent = request->order.together ? (*daemon_)->acquire_all(wanted, wait, on_some)
                                            : (*daemon_)->acquire(wanted, wait, on_some);
  if (!sent) {
    if (request->order.line != 0) fail(*request, leases, sent.error());
    return std::nullopt;
  }
  open_calls_.insert(*id = *sent);
  return *id;
}

void Player::on_results(const Request& request, std::span<LeaseResult> results) {
  const auto [host, boot] = options_.identity;
  judge::ResultRecord record = result_of(request.order, host, boot, judge::Outcome::kGranted);
  record.asked = request.asked;
  std::vector<Grant> grants;
  std::vector<std::string> due;
  for (auto& [index, lease, generation] : results) {
    if (!generation && generation.error().code == ErrorCode::kCancelled) continue;
    record.lease = lease;
    record.outcome = outcome_of(generation);
    record.generation = generation.value_or(0);
    record.reason = generation ? "" : generation.error().message;
    records_.add(record);
    if (!generation) continue;
    if (!request.order.shared || request.order.kind == Order::Kind::kPresent ||
        !offers_a_share(lease))
      std::ranges::move(forget_offer(lease), std::back_inserter(due));
    grants.push_back({std::move(lease), *generation});
  }
  records_.flush();
  if (request.order.kind == Order::Kind::kPresent) report_taken(request.order, grants);
  if (!grants.empty()) holdings_.begin(std::move(grants), request.order);
  if (!due.empty()) release(std::move(due));
  if (stopping_) holdings_.end_all();
  exit_if_stopped();
}

void Player::fail(const Request& request, std::span<const std::string> leases, const Error& error) {
  std::vector<LeaseResult> results;
  for (const std::string& lease : leases) {
    results.push_back({.name = lease, .generation = tl::make_unexpected(error)});
  }
  on_results(request, results);
}

void Player::release(std::vector<std::string> leases) {
  std::erase_if(leases, [this](const std::string& lease) {
    return offers_a_share(lease) && ++offers_.at(lease).releases_due > 0;
  });
  if (*daemon_ && !leases.empty())
    expect_done((*daemon_)->release(leases, Writes::kEnded, on_done()));
  exit_if_stopped();
}

// For a release or an offer. A clean stop waits for these.
AsyncClient::OnDone Player::on_done() {
  return [this](const Expected<>& done) {
    complain_of(done);
    --open_releases_;
    exit_if_stopped();
  };
}

void Player::expect_done(const Expected<>& sent) {
  complain_of(sent);
  if (sent) ++open_releases_;
}

// Calls that are still open are cut short, and get no result.
void Player::stop() {
  stopping_ = true;
  for (const RequestPtr& request : early_) request->waits_for_daemon = false;
  for (const AsyncClient::RequestId id : open_calls_) (*daemon_)->cancel(id);
  Order all_offers;
  for (const auto& [lease, offer] : offers_) all_offers.leases.push_back(lease);
  close_offers(all_offers);
  holdings_.end_all();
  exit_if_stopped();
}

void Player::exit_if_stopped() {
  if (stopping_ && holdings_.empty() && open_calls_.empty() && open_releases_ == 0) io_.stop();
}

}  // namespace tenure::lab
