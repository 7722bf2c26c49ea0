#include "cli/serve/api.h"

#include <future>
#include <thread>

#include "base/names.h"
#include "cli/ask_daemon.h"
#include "cli/events/history.h"
#include "cli/guests/guest_view.h"
#include "cli/metrics.h"
#include "cli/status/status_json.h"
#include "tenure/client.h"

namespace tenure::cli {
namespace {

using Page = Api::Page;
using Names = std::vector<std::string>;

constexpr std::chrono::seconds kPatience = 15s;
constexpr Duration kBetweenTurns = 50ms;
constexpr Duration kGuestsLastEachHost = 10ms;  // A list of them reads every host's will.

enum HttpStatus : unsigned { kFound = 200, kBad = 400, kNoSuchPage = 404, kNotNow = 503 };

Api::Response error_response(unsigned status, const Error& error) {
  return {status, "application/json",
          as_line({{"error", name_of(error.code)}, {"message", error.message}})};
}

Api::Response as_response(Page answer) {
  if (answer) return {kFound, "application/json", std::move(*answer)};
  return error_response(answer.error().code == ErrorCode::kRefused ? kBad : kNotNow,
                        answer.error());
}

tl::unexpected<Error> error(ErrorCode code, std::string message) {
  return tl::unexpected(Error{code, std::move(message)});
}

Expected<Names> names_in(const Api::Request& request) {
  constexpr size_t kMostNames = 1000;
  if (request.query.size() > kMostNames)
    return error(ErrorCode::kRefused, fmt::format("a question may have {} names", kMostNames));
  Names names;
  for (const auto& [key, value] : request.query) {
    if (key != "name" || request.path == "/v1/hosts")
      return error(ErrorCode::kRefused,
                   fmt::format("{} takes no {}", request.path, in_quotes(key)));
    if (const Result<> valid = check_lease_name(value); !valid)
      return error(ErrorCode::kRefused, valid.error());
    names.push_back(value);
  }
  return names;
}

// The library's calls wait for a frozen daemon, and an HTTP client must not.
template <typename Call>
Page ask_client(const std::string& socket, Call call) {
  Canceller canceller;
  auto answer = std::async(std::launch::async, [&]() -> Page {
    return Client::connect(socket).and_then(
        [&](Client&& client) { return call(client, &canceller); });
  });
  if (answer.wait_for(kPatience) == std::future_status::ready) return answer.get();
  canceller.cancel();
  return error(ErrorCode::kUnavailable, fmt::format("no answer for {} s", kPatience.count()));
}

Page hosts(const std::string& socket) {
  return ask_for_hosts(socket).map([&](const Status& status) {
    Json json = status_as_json(status, ask_health(socket, status));
    json.erase("leases");
    return as_line(json);
  });
}

// A status that has a problem lists no leases, which must not be read as "all are free".
Page leases(const std::string& socket, const Names& names) {
  return ask_status(socket, names).and_then([](const Status& status) -> Page {
    if (!status.problem.empty()) return error(ErrorCode::kUnavailable, status.problem);
    return with_long_list({{"leases", Json::array()}}, "leases", status.leases, lease_as_json);
  });
}

Page leaders(const std::string& socket, const Names& elections) {
  if (elections.empty())
    return error(ErrorCode::kRefused, "name the elections, as in /v1/leaders?name=scheduler");
  return ask_client(socket, [&](Client& client, const Canceller* canceller) -> Page {
    Json json;
    for (const std::string& election : elections) {
      const Expected<Leader> leader = client.leader(election, canceller);
      if (!leader) return tl::unexpected(leader.error());
      json["leaders"].push_back(leader_as_json(election, *leader));
    }
    return as_line(json);
  });
}

Page lost(const std::string& socket, const Names& names) {
  return ask_client(socket, [&](Client& client, const Canceller* canceller) {
    return client.lost({.names = names}, canceller).map([](const LostList& found) {
      return with_long_list({{"lost", Json::array()}, {"unlisted", found.unlisted}}, "lost",
                            found.leases, lost_as_json);
    });
  });
}

Result<GuestFilter> guest_filter_in(const Api::Request& request) {
  GuestFilter filter;
  for (const auto& [key, value] : request.query) {
    Result<> valid;
    if (key == "name") {
      valid = check_lease_name(filter.names.emplace_back(value));
    } else if (key == "host") {
      valid = check_host_name(filter.hosts.emplace_back(value));
    } else if (key == "problems") {
      filter.only_problems = value == "true";
      if (value != "true" && value != "false") valid = failure("problems is true or false");
    } else {
      valid = failure("{} takes no {}", request.path, in_quotes(key));
    }
    if (!valid) return tl::unexpected(valid.error());
  }
  return filter;
}

Result<EventQuery> event_query_in(const Api::Request& request) {
  EventQuery query;
  std::string since = kDefaultSince;
  for (const auto& [key, value] : request.query) {
    Result<> valid;
    if (key == "since") {
      since = value;
    } else if (key == "host") {
      valid = check_host_name(query.hosts.emplace_back(value));
    } else if (key == "kind") {
      valid = check_event_kind(query.kinds.emplace_back(value));
    } else {
      valid = failure("{} takes no {}", request.path, in_quotes(key));
    }
    if (!valid) return tl::unexpected(valid.error());
  }
  const Result<WallTime> time = parse_since(since);
  if (!time) return failure("since {}", time.error());
  query.since = *time;
  return query;
}

Page history(const std::string& socket, const EventQuery& query) {
  const auto found = collect_events(query, std::bind_front(ask_for_events, socket));
  if (found && !found->has_a_majority())
    return error(ErrorCode::kUnavailable, "too few of the disks could be read");
  return found.map(history_as_json).map(as_line);
}

}  // namespace

Api::Api(const Config& config)
    : config_(config),
      metrics_(metrics_page(socket_)),
      hosts_([this] { return as_response(hosts(socket_)); }),
      leases_([this] { return as_response(leases(socket_, {})); }),
      lost_([this] { return as_response(lost(socket_, {})); }) {}

Page Api::in_turn(const std::function<Page()>& ask) {
  const std::unique_lock turn(turn_, kPatience);
  if (!turn) {
    return error(
        ErrorCode::kUnavailable,
        fmt::format("earlier questions kept this one waiting for {} s", kPatience.count()));
  }
  std::this_thread::sleep_until(next_turn_);
  next_turn_ = std::chrono::steady_clock::now() + kBetweenTurns;
  return ask();
}

Api::Response Api::guests(const Request& request) {
  const Result<GuestFilter> filter = guest_filter_in(request);
  if (!filter) return error_response(kBad, {ErrorCode::kRefused, filter.error()});
  const std::scoped_lock lock(guests_mutex_);
  if (host_now() >= guests_last_until_) {
    const Expected<Status> status = ask_for_hosts(socket_);
    guests_ = status.and_then(std::bind_front(ask_for_guest_report, std::cref(config_)));
    const auto hosts = guests_ ? std::ssize(status->hosts) : 0;
    guests_last_until_ =
        host_now() + std::max(monitor::SharedPage::kLasts, hosts * kGuestsLastEachHost);
  }
  if (!guests_) return error_response(kNotNow, guests_.error());
  return as_response(guests_as_json(*guests_, select(*guests_, *filter)));
}

Api::Response Api::answer(const Request& request) {
  struct Route {
    std::string_view path;
    monitor::SharedPage* whole;
    Page (*by_name)(const std::string& socket, const Names& names);
  };
  if (request.path == "/metrics") return metrics_.get();
  if (request.path == "/v1/guests") return guests(request);
  if (request.path == "/v1/events") {
    const Result<EventQuery> query = event_query_in(request);
    if (!query) return error_response(kBad, {ErrorCode::kRefused, query.error()});
    return as_response(in_turn([&] { return history(socket_, *query); }));
  }
  for (const Route& route :
       {Route{"/v1/hosts", &hosts_, nullptr}, Route{"/v1/leases", &leases_, leases},
        Route{"/v1/lost", &lost_, lost}, Route{"/v1/leaders", nullptr, leaders}}) {
    if (request.path != route.path) continue;
    const Expected<Names> names = names_in(request);
    if (!names) return error_response(kBad, names.error());
    if (names->empty() && route.whole != nullptr) return route.whole->get();
    return as_response(in_turn([&] { return route.by_name(socket_, *names); }));
  }
  return error_response(kNoSuchPage, {ErrorCode::kRefused,
                                      "the pages are /v1/hosts, /v1/guests, /v1/leases, /v1/lost, "
                                      "/v1/leaders, /v1/events and /metrics"});
}

}  // namespace tenure::cli
