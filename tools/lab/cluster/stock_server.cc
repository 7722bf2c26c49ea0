#include "lab/cluster/stock_server.h"

#include <sys/wait.h>

#include <csignal>

#include "lab/cluster/stock_disk.h"

namespace tenure::lab {
namespace {

class StockServer final : public DiskServer {
 public:
  StockServer(Bench& bench, const DiskSite& site, const StandingFaults& faults)
      : bench_(bench), site_(site), faults_(faults) {}

  std::string address(std::string_view /*export_name*/) const override {
    return disk_.value().address(site_.endpoint.port());
  }
  std::string image_address(judge::HostNumber /*host*/) const override {
    return disk_.value().image_address(site_.endpoint.port());
  }
  std::string control_socket() const override { return ""; }
  int stop_signal() const override { return SIGKILL; }

  std::shared_ptr<Process> start(uint64_t bytes, judge::DiskState contents, Done serving,
                                 Launcher::OnExit on_exit) override {
    if (!disk_) disk_.emplace(bench_, site_.number, site_.file("img"), bytes, site_.sync);
    if (contents == judge::DiskState::kEmpty) disk_->erase();
    if (is_loop(bench_.storage)) {
      serving();
      return nullptr;
    }
    process_ = bench_.launcher.start(
        {.arguments = disk_->server(site_.endpoint.port()), .log = site_.file("log")},
        std::move(on_exit));
    await_port(process_, std::move(serving));
    return process_;
  }

  Result<> obey(const disk::Command& /*command*/, Done done) override {
    follow_faults();
    done();
    return {};
  }

 private:
  void await_port(const std::shared_ptr<Process>& process, Done serving) {
    if (!process->running()) return;
    asio::error_code refused;
    asio::ip::tcp::socket(bench_.io).connect(site_.endpoint, refused);
    if (refused || process->pid() == 0) {
      return run_at(bench_.io, now() + 10ms, [=, this] { await_port(process, serving); });
    }
    follow_faults();
    serving();
  }

  // A stall is the only fault that it can have. It is in force once every thread has stopped.
  void follow_faults() {
    if (!process_ || process_->pid() == 0) return;
    process_->signal(faults_.empty() ? SIGCONT : SIGSTOP);
    siginfo_t stopped{};
    if (!faults_.empty()) waitid(P_PID, process_->pid(), &stopped, WSTOPPED | WEXITED | WNOWAIT);
  }

  Bench& bench_;
  const DiskSite& site_;
  const StandingFaults& faults_;
  std::optional<StockDisk> disk_;
  std::shared_ptr<Process> process_;
};

}  // namespace

std::unique_ptr<DiskServer> stock_server(Bench& bench, const DiskSite& site,
                                         const StandingFaults& faults) {
  return std::make_unique<StockServer>(bench, site, faults);
}

}  // namespace tenure::lab
