#include "lab/cluster/stand_in_disk.h"

#include <fmt/ostream.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "disk/nbd/export_name.h"
#include "lab/os/channel.h"
#include "platform/unix_socket.h"

namespace tenure::lab {
namespace {

class StandInDisk final : public DiskServer {
 public:
  StandInDisk(Bench& bench, const DiskSite& site, const StandingFaults& faults,
              std::vector<std::string> options)
      : bench_(bench), site_(site), faults_(faults), options_(std::move(options)) {}

  std::string address(std::string_view export_name) const override {
    return fmt::format("nbd://{}/{}", fmt::streamed(site_.endpoint), export_name);
  }
  std::string image_address(judge::HostNumber host) const override {
    asio::ip::tcp::endpoint endpoint = site_.endpoint;
    if (site_.image_port != 0) endpoint.port(site_.image_port);
    return fmt::format("nbd://{}/{}", fmt::streamed(endpoint), disk::image_export(host));
  }
  std::string control_socket() const override { return socket_path_for_others(site_.file("sock")); }
  // It then writes its last `io` record.
  int stop_signal() const override { return SIGTERM; }

  std::shared_ptr<Process> start(uint64_t bytes, judge::DiskState contents, Done serving,
                                 Launcher::OnExit on_exit) override {
    if (contents == judge::DiskState::kEmpty) std::filesystem::remove(site_.file("img"));
    auto [ours, theirs] = make_pipe();
    std::make_shared<Channel>(bench_.io, std::move(ours))
        ->listen([serving](std::string_view) { serving(); }, [] {});
    return bench_.launcher.start({.arguments = command_line(bytes, contents),
                                  .log = site_.file("log"),
                                  .channel = std::move(theirs)},
                                 std::move(on_exit));
  }

  Result<> obey(const disk::Command& command, Done done) override {
    auto socket = connect_unix(bench_.io, site_.file("sock"));
    if (!socket) return tl::make_unexpected(socket.error());
    const auto control = std::make_shared<Channel>(bench_.io, FileDescriptor(socket->release()));
    control->send(format_command(command));
    control->listen(
        [number = site_.number, control = control.get()](std::string_view line) {
          const auto reply = nlohmann::json::parse(line);
          if (!reply.at("ok")) {
            throw std::runtime_error(fmt::format("disk {}: {}", number, reply.value("error", "")));
          }
          control->hang_up();
        },
        std::move(done));
    return {};
  }

 private:
  std::vector<std::string> command_line(uint64_t bytes, judge::DiskState contents) const {
    std::vector<std::string> words{
        "tenure-disk",
        site_.file("img"),
        fmt::format("--size={}", bytes),
        "--listen=" + site_.endpoint.address().to_string(),
        fmt::format("--port={}", site_.endpoint.port()),
        fmt::format("--image-port={}", site_.image_port),
        "--control=" + site_.file("sock"),
        fmt::format("--disk={}", site_.number),
        "--records=" + (bench_.record_folder / site_.file("jsonl")).string()};
    words.insert(words.end(), options_.begin(), options_.end());
    if (!site_.sync) words.emplace_back("--no-sync");
    for (const auto& [id, fault] : faults_) words.push_back("--fault=" + format_command(fault));
    if (contents == judge::DiskState::kSnapshot) {
      words.push_back("--restore=" + site_.file("snapshot"));
    }
    return words;
  }

  Bench& bench_;
  const DiskSite& site_;
  const StandingFaults& faults_;
  std::vector<std::string> options_;
};

}  // namespace

std::unique_ptr<DiskServer> stand_in_disk(Bench& bench, const DiskSite& site,
                                          const StandingFaults& faults,
                                          std::vector<std::string> options) {
  return std::make_unique<StandInDisk>(bench, site, faults, std::move(options));
}

}  // namespace tenure::lab
