#include "lab/machines/part.h"

#include <asio/signal_set.hpp>

#include "lab/machines/admission.h"
#include "lab/replayer.h"

namespace tenure::lab {
namespace {

using judge::Action;

constexpr uint16_t kNbdPort = 10809;

std::filesystem::path folder_of(size_t life) {
  return std::filesystem::path(kRecordFolder) / std::to_string(life);
}

class Part {
 public:
  Part(const PartOptions& options, const judge::Workload& whole, Admission admission)
      : options_(options),
        whole_(whole),
        own_(part_of(whole, options.share)),
        admission_(std::move(admission)),
        bench_{.record_folder = folder_of(admission_.life)},
        hub_(std::make_shared<Channel>(bench_.io, std::move(admission_.hub))) {}

  void run() {
    asio::signal_set signals(bench_.io, SIGINT, SIGTERM, SIGHUP);
    signals.async_wait([](std::error_code, int) { throw std::runtime_error("interrupted"); });
    hub_->listen([this](std::string_view line) { hear(Message::parse(line)); },
                 [] { throw std::runtime_error("the hub has gone"); });
    try {
      bench_.io.run();
    } catch (const std::exception& error) {
      send(*hub_, "failed", {{"why", error.what()}});
      if (cluster_) cluster_->shut_down([] {});
      throw;
    }
  }

 private:
  void hear(const Message& message) {
    const std::string kind = message.at("is");
    if (kind == "ping") return answer_ping(message);
    if (kind == "disks") return start_hosts(message.at("addresses"));
    if (kind == "handover") return take_handover(message.at("order"));
    if (kind == "received") return bench_.io.stop();
    if (kind == "failed") throw std::runtime_error("the run failed: " + message.value("why", ""));
  }

  // Time 0 moves a little with each ping, which keeps this part's events in step with the others'.
  void answer_ping(const Message& ping) {
    send(*hub_, "clock", {{"t", now().count()}});
    // By the second ping, the hub can tell the time of whatever this life records.
    if (++pings_ == 2 && options_.share.disk && admission_.life == 1) start_disk();
    if (!ping.contains("zero")) return;
    const bool first = !bench_.time_zero;
    bench_.time_zero = Duration(ping["zero"].get<int64_t>());
    if (first) admission_.life == 1 ? play() : start_disk();
  }

  void make_cluster(Placement placement) {
    if (cluster_) throw std::runtime_error("the hub gave the disks' addresses twice");
    Cluster::Options options = needs_of(own_);
    options.sync = options_.sync;
    options.placement = std::move(placement);
    options.send_away = std::bind_front(&Part::give_handover, this);
    cluster_.emplace(bench_, own_.cluster, std::move(options));
  }

  Endpoint disk_endpoint() const {
    if (admission_.life > 1) return resolve(admission_.served_at);
    if (options_.listen.empty()) return {admission_.own_address, kNbdPort};
    const Endpoint given = resolve(options_.listen);
    return {given.address().is_unspecified() ? admission_.own_address : given.address(),
            given.port()};
  }

  void start_disk() {
    const judge::DiskNumber number = options_.share.disk.value();
    Placement placement{.endpoints = std::vector<Endpoint>(own_.cluster.disks), .here = {number}};
    placement.endpoints[number] = disk_endpoint();
    make_cluster(std::move(placement));
    const bool again = admission_.life > 1;
    Arrays& arrays = cluster_->arrays();
    arrays.set_up(again ? judge::DiskState::kIntact : judge::DiskState::kEmpty, [=, this, &arrays] {
      const std::string address = to_string(arrays.each()[number].endpoint());
      bench_.say("disk {} serves at {}", number, address);
      if (!again) return send(*hub_, "serving", {{"address", address}});
      drop_past_events();
      play();
    });
  }

  // Of what it missed, only a fault that still stands matters.
  void drop_past_events() {
    const Duration t = now() - *bench_.time_zero;
    std::erase_if(own_.events, [&](const judge::Event& event) {
      return event.at + event.length.value_or(0s) < t;
    });
  }

  void start_hosts(const std::vector<std::string>& addresses) {
    if (addresses.size() != own_.cluster.disks) throw std::runtime_error("the hub miscounts disks");
    Placement placement;
    for (const std::string& address : addresses) placement.endpoints.push_back(resolve(address));
    make_cluster(std::move(placement));
    const Done boot = [this] {
      bench_.say("starting {}", options_.share.name());
      cluster_->boot_hosts([this] { send(*hub_, "joined"); });
    };
    if (!options_.share.has(0)) return boot();
    cluster_->arrays().format([=, this] {
      send(*hub_, "formatted");
      boot();
    });
  }

  void play() {
    replayer_.emplace(bench_, cluster_.value(), own_);
    replayer_->begin([this] {
      replayer_->end();
      over_ = true;
      cluster_->shut_down([this] { send_records(); });
    });
  }

  bool give_handover(const Order& order) {
    const judge::HostNumber host = for_giver(order) ? order.giver : handover_at(order.line).to;
    if (options_.share.has(host)) return false;
    send(*hub_, "handover", {{"host", host}, {"order", encode(order)}});
    return true;
  }

  void take_handover(const std::string& text) {
    if (!replayer_ || over_) return;
    Order order = decode_order(text);
    // It was stamped on the sender's clock.
    if (order.kind != Order::Kind::kCloseOffer) {
      order.due = *bench_.time_zero + handover_at(order.line).at;
    }
    cluster_->relay(std::move(order));
  }

  const judge::Event& handover_at(judge::Line line) const {
    const judge::Event* event = whole_.event_at(line);
    if (event != nullptr && event->action == Action::kHandover) return *event;
    throw std::runtime_error(fmt::format("line {} is no handover", line));
  }

  void send_records() {
    constexpr size_t kBytesAtOnce = 1 << 20;
    for (size_t life = 1; life <= admission_.life; ++life) {
      if (!exists(folder_of(life))) continue;
      for (const auto& file : std::filesystem::directory_iterator(folder_of(life))) {
        const std::string text = whole_lines_of(file);
        for (size_t start = 0, end = 0; start < text.size(); start = end) {
          end = text.find('\n', std::min(start + kBytesAtOnce, text.size() - 1)) + 1;
          send(*hub_, "records", {{"life", life}, {"text", text.substr(start, end - start)}});
        }
      }
    }
    send(*hub_, "done", {{"late", to_seconds(replayer_->worst_lag())}});
  }

  const PartOptions& options_;
  const judge::Workload& whole_;
  judge::Workload own_;
  Admission admission_;
  Bench bench_;
  std::shared_ptr<Channel> hub_;
  std::optional<Cluster> cluster_;
  std::optional<Replayer> replayer_;
  size_t pings_ = 0;
  bool over_ = false;
};

}  // namespace

void be_part(const PartOptions& options) {
  const auto workload = judge::read_workload(options.workload);
  if (!workload) throw std::runtime_error(workload.error());
  if (const auto fits = options.share.check(workload->cluster); !fits) {
    throw std::runtime_error(fits.error());
  }
  if (!options.listen.empty()) resolve(options.listen);
  prepare_process(options.share.hosts);
  const OutFolder folder(options.out);
  Admission admission =
      seek_admission(resolve(options.hub), fingerprint_of(options.workload), options.share, folder);
  folder.enter();
  create_directories(folder_of(admission.life));
  Part(options, *workload, std::move(admission)).run();
  std::filesystem::remove_all(kRecordFolder);
}

}  // namespace tenure::lab
