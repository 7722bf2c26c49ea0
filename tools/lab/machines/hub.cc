#include "lab/machines/hub.h"

#include <algorithm>
#include <asio/signal_set.hpp>
#include <fstream>
#include <random>

#include "disk/accept_loop.h"
#include "judge/commands.h"
#include "lab/machines/seats.h"
#include "lab/os/clock.h"
#include "lab/progress.h"
#include "lab/session.h"

namespace tenure::lab {
namespace {

constexpr Duration kPingEvery = 100ms;
// Long enough for every part to hear of time 0 before it comes.
constexpr Duration kNotice = 500ms;
// After a partition, TCP may wait two minutes before it tries again.
constexpr Duration kPatienceForRecords = 300s;

class Hub {
 public:
  Hub(const judge::Cluster& cluster, std::string fingerprint, const Endpoint& endpoint)
      : cluster_(cluster),
        fingerprint_(std::move(fingerprint)),
        listener_(io_, listen_on(endpoint), std::bind_front(&Hub::adopt, this)) {}

  // Returns once every part's records are in.
  void run() {
    fmt::print("{}\n", to_string(listener_.endpoint()));
    std::fflush(stdout);
    asio::signal_set signals(io_, SIGINT, SIGTERM, SIGHUP);
    signals.async_wait([](std::error_code, int) { throw std::runtime_error("interrupted"); });
    show_progress();
    try {
      io_.run();
    } catch (const std::exception& error) {
      for (Seat& seat : seats_) tell(seat, "failed", {{"why", error.what()}});
      throw;
    }
  }

  void write_history(std::ostream& out) const {
    merge_seats(seats_, *time_zero_, *time_zero_ + cluster_.duration, out);
    out << to_json(judge::EndRecord{now() - *time_zero_}) << '\n';
  }

 private:
  asio::ip::tcp::acceptor listen_on(const Endpoint& endpoint) {
    try {
      return {io_, endpoint};
    } catch (const std::system_error& error) {
      throw std::system_error(error.code(), "cannot listen on " + to_string(endpoint));
    }
  }

  void adopt(asio::ip::tcp::socket socket) {
    const auto line = std::make_shared<Channel>(io_, without_delay(std::move(socket)));
    const auto seat = std::make_shared<Seat*>();
    line->listen(
        [this, line, seat](std::string_view text) {
          const Message message = Message::parse(text, nullptr, false);
          if (*seat == nullptr) {
            *seat = greet(line, message);
          } else if ((*seat)->line == line) {
            hear(**seat, message);
          }
        },
        [this, line, seat] {
          if (*seat != nullptr && (*seat)->line == line) lose(**seat);
        });
  }

  // A stranger's mistake is its own, and does not end the run.
  Seat* greet(const std::shared_ptr<Channel>& line, const Message& hello) {
    Result<Seat*> seat = failure("this is the hub of a lab, and that was not a part's hello");
    try {
      if (hello.at("is") == "hello") seat = seat_for(hello);
    } catch (const Message::exception&) {  // NOLINT(bugprone-empty-catch): it is refused below.
    }
    if (!seat) {
      say(time_zero_, "refused a part: {}", seat.error());
      send(*line, "refused", {{"why", seat.error()}});
      line->hang_up();
      return nullptr;
    }
    welcome(**seat, line);
    return *seat;
  }

  Result<Seat*> seat_for(const Message& hello) {
    const Share share = share_in(hello.at("share"));
    if (const std::string theirs = hello.at("workload"); theirs != fingerprint_) {
      return failure("{} has {}, but the hub has {}", share.name(), theirs, fingerprint_);
    }
    if (const auto fits = share.check(cluster_); !fits) return tl::make_unexpected(fits.error());
    const auto taken =
        std::ranges::find_if(seats_, [&](const Seat& seat) { return seat.share.overlaps(share); });
    if (taken == seats_.end()) return &seats_.emplace_back(Seat{.share = share});
    if (share.disk && time_zero_ && !taken->done && hello.at("run") == run_) return &*taken;
    return failure("{}: another part already plays {}", share.name(), taken->share.name());
  }

  void welcome(Seat& seat, const std::shared_ptr<Channel>& line) {
    if (seat.line) lose(seat);
    seat.line = line;
    seat.lives.push_back({.began = now()});
    seat.pinged = now();
    // An earlier life may have died halfway through sending them.
    for (size_t life = 1; life < seat.lives.size(); ++life) remove_all(seat.folder(life));
    say(time_zero_, "{} is {}", seat.share.name(), seat.lives.size() > 1 ? "back" : "here");
    tell(seat, "welcome",
         {{"run", run_},
          {"life", seat.lives.size()},
          {"address", seat.address ? to_string(*seat.address) : ""}});
    ping(seat);
  }

  // A disk's records are on its machine's disk, so it can come back. Nobody knows when a lost
  // machine's hosts stopped, so without them nothing can be judged.
  void lose(Seat& seat) {
    seat.line.reset();
    if (seat.done) return end_if_all_are_done();
    if (!seat.share.disk || !time_zero_) {
      throw std::runtime_error(fmt::format("the part with {} has gone", seat.share.name()));
    }
    seat.lives.back().lost = now();
    say(time_zero_, "{} has gone: start its part again", seat.share.name());
  }

  void hear(Seat& seat, const Message& message) {
    const std::string kind = message.at("is");
    if (kind == "clock") return read_clock(seat, Duration(message.at("t").get<int64_t>()));
    if (kind == "handover") return pass_on(message);
    if (kind == "records") return keep_records(seat, message.at("life"), message.at("text"));
    if (kind == "done") return finish(seat, message.at("late").get<double>());
    if (kind == "failed") {
      throw std::runtime_error(fmt::format("{}: {}", seat.share.name(), message.value("why", "")));
    }
    if (kind == "serving") seat.address = resolve(message.at("address"));
    if (kind == "formatted") send_disks([](const Share& share) { return !share.has(0); });
    if (kind == "joined") seat.joined = true;
    prepare();
  }

  void ping(Seat& seat) {
    const FarClock& clock = seat.lives.back().clock;
    Message fields = Message::object();
    if (time_zero_ && clock.known()) fields["zero"] = (*time_zero_ - clock.offset()).count();
    seat.pinged = now();
    tell(seat, "ping", std::move(fields));
  }

  void read_clock(Seat& seat, Duration theirs) {
    FarClock& clock = seat.lives.back().clock;
    const bool first = !clock.known();
    const auto added = clock.add(seat.pinged, theirs, now());
    if (!added) throw std::runtime_error(fmt::format("{}: {}", seat.share.name(), added.error()));
    if (first) prepare();
    run_at(io_, now() + (first ? 0ms : kPingEvery), [this, &seat, line = seat.line] {
      if (seat.line == line && !seat.done) ping(seat);
    });
  }

  // Takes the next step towards time 0, if it is due.
  void prepare() {
    if (time_zero_ || !missing().empty()) return;
    if (!std::exchange(formatting_, true)) {
      return send_disks([](const Share& share) { return share.has(0); });
    }
    const auto ready = [](const Seat& seat) { return seat.share.disk || seat.joined; };
    if (!std::ranges::all_of(seats_, ready)) return;
    time_zero_ = now() + kNotice;
    const auto wall_clock = std::chrono::system_clock::now().time_since_epoch() + kNotice;
    say(time_zero_, "all hosts have joined; time 0 is at Unix time {:.3f}",
        std::chrono::duration<double>(wall_clock).count());
    run_at(io_, *time_zero_ + cluster_.duration + kPatienceForRecords, [this] { give_up(); });
  }

  // What keeps the run from starting. Empty if nothing does.
  std::string missing() const {
    uint32_t disks = cluster_.disks;
    uint32_t hosts = cluster_.hosts;
    for (const Seat& seat : seats_) {
      if (!seat.lives.back().clock.known()) continue;
      disks -= seat.address ? 1 : 0;
      hosts -= seat.share.hosts;
    }
    return disks + hosts == 0 ? "" : fmt::format("{} disks and {} hosts", disks, hosts);
  }

  void send_disks(const std::function<bool(const Share&)>& wanted) {
    std::vector<std::string> addresses(cluster_.disks);
    for (const Seat& seat : seats_) {
      if (seat.share.disk) addresses[*seat.share.disk] = to_string(seat.address.value());
    }
    for (Seat& seat : seats_) {
      if (!seat.share.disk && wanted(seat.share)) tell(seat, "disks", {{"addresses", addresses}});
    }
  }

  void pass_on(const Message& message) {
    const judge::HostNumber host = message.at("host");
    for (Seat& seat : seats_) {
      if (seat.share.has(host)) tell(seat, "handover", {{"order", message.at("order")}});
    }
  }

  static void keep_records(const Seat& seat, size_t life, const std::string& text) {
    create_directories(seat.folder(life));
    if (!(std::ofstream(seat.folder(life) / "all.jsonl", std::ios::app) << text << std::flush)) {
      throw std::runtime_error("cannot write the records of " + seat.share.name());
    }
  }

  void finish(Seat& seat, double late) {
    if (!time_zero_) throw std::runtime_error(seat.share.name() + " ended before time 0");
    seat.done = true;
    say(time_zero_, "{} is done; no event was issued more than {:.1f} ms late", seat.share.name(),
        late * 1000);
    tell(seat, "received");
    end_if_all_are_done();
  }

  void end_if_all_are_done() {
    if (std::ranges::all_of(seats_, &Seat::done)) io_.stop();
  }

  void give_up() const {
    const auto late = std::ranges::find(seats_, false, &Seat::done);
    throw std::runtime_error(fmt::format("the records of {} never came", late->share.name()));
  }

  void show_progress() {
    run_at(io_, now() + 10s, [this] {
      if (const std::string absent = missing(); !time_zero_ && !absent.empty()) {
        say(time_zero_, "waiting for the parts with {}", absent);
      }
      show_progress();
    });
  }

  static void tell(const Seat& seat, const char* kind, Message fields = Message::object()) {
    if (seat.line) send(*seat.line, kind, std::move(fields));
  }

  const judge::Cluster& cluster_;
  const std::string fingerprint_;
  const std::string run_ = fmt::format("{:08x}", std::random_device()());
  asio::io_context io_;
  disk::AcceptLoop<asio::ip::tcp> listener_;
  Seats seats_;
  bool formatting_ = false;
  std::optional<Duration> time_zero_;
};

}  // namespace

int be_hub(const std::filesystem::path& workload_file, const std::string& listen,
           const std::filesystem::path& out) {
  const auto workload = judge::read_workload(workload_file);
  if (!workload) throw std::runtime_error(workload.error());
  prepare_process(0);
  Hub hub(workload->cluster, fingerprint_of(workload_file), resolve(listen));
  const OutFolder folder(out);
  folder.clear();
  folder.enter();
  hub.run();
  folder.write_history([&](std::ostream& history) { hub.write_history(history); });
  return judge::judge_run(*workload, folder.path());
}

}  // namespace tenure::lab
