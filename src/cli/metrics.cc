#include "cli/metrics.h"

#include <unistd.h>

#include <CLI/CLI.hpp>

#include "cli/ask_daemon.h"
#include "cli/command.h"
#include "libvirt/releases.h"
#include "monitor/exposition.h"

namespace tenure::cli {
namespace {

using Response = monitor::HttpServer::Response;

// Every host is scraped, so each counts only its own, from its daemon's memory.
void count_own_guests(const std::string& socket, monitor::Exposition& page) {
  Expected<LostList> list = ask_for_guests(socket, LostQuery::Scope::kGuestsHere, 1);
  if (!list) return;
  std::array<size_t, kRestarts.size()> counts{};
  for (const Guest& guest : report_on(std::make_shared<const LostList>(std::move(*list))).guests)
    counts.at(static_cast<size_t>(guest.restart)) += guest.is_down() ? 0 : 1;
  page.gauge("guests", "This host's guests, by whether their definitions let them come back.");
  for (size_t i = 0; i < counts.size(); ++i) page.add(counts.at(i), {{"restart", kRestarts.at(i)}});
}

std::string page_of(const std::string& socket, const Expected<std::string>& answer) {
  monitor::Exposition own;
  own.gauge("up", "1 if tenured answered.").add(answer.has_value());
  if (!answer) return own.text();
  own.gauge("libvirt_blocked", "1 if this host's libvirt can start no guest, as after an upgrade.")
      .add(libvirt::obstacle_to_starts().has_value());
  // It alone needs the disks, and the rest matter most when those do not answer.
  constexpr int kSecondsForTheDisks = 1;
  own.gauge("guests_down", "Guests that were lost with their hosts, and that run nowhere yet.");
  if (const auto down = ask_cheaply_for_guests_down(socket, kSecondsForTheDisks, false))
    own.add(down->count);
  count_own_guests(socket, own);
  return own.text() + *answer;
}

int print_once(const std::string& socket) {
  const Expected<std::string> answer = ask_metrics(socket);
  if (!print(page_of(socket, answer))) return kFailed;
  return answer ? kOk : report(answer.error());
}

int serve(const std::string& socket, const std::string& address) {
  monitor::SharedPage page = metrics_page(socket);
  return serve_http(address, "/metrics", [&page](const monitor::HttpServer::Request& request) {
    constexpr unsigned kNoSuchPage = 404;
    if (request.path == "/metrics") return page.get();
    return Response(kNoSuchPage, "text/plain", "The metrics are at /metrics.\n");
  });
}

}  // namespace

monitor::SharedPage metrics_page(const std::string& socket) {
  return monitor::SharedPage([socket, trouble = std::string()]() mutable {
    constexpr unsigned kFound = 200;
    const Expected<std::string> answer = ask_metrics(socket);
    const std::string now = answer ? "" : answer.error().message;
    if (std::exchange(trouble, now) != now) say(answer ? "tenured answers again" : now);
    return Response(kFound, "text/plain; version=0.0.4; charset=utf-8", page_of(socket, answer));
  });
}

int serve_http(const std::string& address, std::string_view what,
               monitor::HttpServer::Handler handler) {
  const auto server = monitor::HttpServer::listen(address, std::move(handler));
  if (!server) return report({ErrorCode::kRefused, server.error()});
  say(fmt::format("serving {} on port {}", what, (*server)->port()));
  for (;;) pause();
}

void add_metrics(CLI::App& app, Invocation& invocation) {
  CLI::App& command =
      *app.add_subcommand("metrics", "Print or serve this host's Prometheus metrics");

  const CLI::Option* listen =
      command.add_option("--listen", "Serve them over HTTP until killed")->type_name("IP:PORT");
  command.footer(
      "Examples:\n"
      "  tenure metrics\n"
      "  tenure metrics --listen 127.0.0.1:9742\n\n"
      "Without the daemon the only metric is tenure_up 0, and printing exits with 69.");
  with_socket(command, invocation, [&invocation, listen](const std::string& socket) {
    refuse_dashes(invocation);
    return *listen ? serve(socket, listen->as<std::string>()) : print_once(socket);
  });
}

}  // namespace tenure::cli
