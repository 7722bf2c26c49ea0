#include "sim/world/luns.h"

namespace tenure::sim {
namespace {

std::string address_of(DiskNumber disk, size_t lun) { return fmt::format("disk-{}/{}", disk, lun); }

// A connection outlives whoever has opened it, as checks look at it to the end of the run.
class Opening final : public Disk {
 public:
  // The connection that stands now leads to another address if it `is_moving`.
  Opening(Connection& connection, std::string address, bool is_moving, Step on_close)
      : connection_(connection),
        address_(std::move(address)),
        old_(is_moving ? connection.connection() : 0),
        on_close_(std::move(on_close)) {}
  ~Opening() override { on_close_(); }

  void read(SectorNo first, uint32_t count, Connection::ReadDone done) override {
    connection_.read(first, count, while_open(std::move(done)));
  }
  void write(SectorNo first, Buffer data, Connection::WriteDone done) override {
    connection_.write(first, std::move(data), while_open(std::move(done)));
  }
  void abort() override { connection_.abort(); }
  uint64_t connection() const override {
    return connection_.connection() == old_ ? 0 : connection_.connection();
  }
  void on_connection_change(std::function<void()> listener) override {
    connection_.on_connection_change(while_open(std::move(listener)));
  }
  SectorNo size() const override { return connection_.size(); }
  size_t slot_bytes() const override { return connection_.slot_bytes(); }
  uint64_t device() const override { return connection_.device(); }
  bool is_numbered() const override { return connection_.is_numbered(); }
  Duration reconnection_lag() const override { return connection_.reconnection_lag(); }
  Time last_path_break() override { return connection_.last_path_break(); }
  Result<size_t> queue_depth() const override { return connection_.queue_depth(); }
  std::string address() const override { return address_; }
  std::string connection_error() const override { return connection_.connection_error(); }

 private:
  template <typename... Arguments>
  std::function<void(Arguments...)> while_open(std::function<void(Arguments...)> call) {
    return [open = std::weak_ptr(open_), call = std::move(call)](Arguments... arguments) {
      if (!open.expired()) call(std::move(arguments)...);
    };
  }

  Connection& connection_;
  const std::string address_;
  const uint64_t old_;
  const Step on_close_;
  const std::shared_ptr<bool> open_ = std::make_shared<bool>();
};

void connect(Context& context, const std::pair<HostNumber, std::string>& where, Runtime& runtime,
             Connection& connection, const std::shared_ptr<Storage>& storage) {
  const auto wrong = context.wrong_luns.find(where);
  connection.pin(wrong != context.wrong_luns.end() ? wrong->second : storage);
  if (wrong == context.wrong_luns.end() || wrong->second) return connection.open();
  runtime.process().after(5s, [=, &context, &runtime, &connection] {
    if (!connection.is_closed()) connect(context, where, runtime, connection, storage);
  });
}

DiskPlaces::Opened open(Context& context, HostNumber host, Runtime& runtime, DiskNumber place,
                        const std::string& address, DiskPlaces::Use use) {
  Connection& own = runtime.connections().at(place);
  const std::vector<std::shared_ptr<Storage>>& retired = context.retired_luns.at(place);
  size_t lun = 0;
  while (lun <= retired.size() && address_of(place, lun) != address) ++lun;
  if (lun > retired.size()) return failure("there is no such address");
  const std::shared_ptr<Storage> storage = lun < retired.size() ? retired[lun] : nullptr;
  if (use == DiskPlaces::Use::kOwn) {
    own.array().divert(host, storage);
    own.sever({});
    return std::make_unique<Opening>(own, address, true, [] {});
  }
  Connection& connection = runtime.add_connection(own.array());
  runtime.process().after(1ms, [=, &context, &runtime, &connection] {
    connect(context, {host, address}, runtime, connection, storage);
  });
  return std::make_unique<Opening>(connection, address, false, [&] { connection.hang_up(); });
}

}  // namespace

std::string add_lun(Context& context, Array& array, size_t hosts, Storage contents) {
  const auto old = std::make_shared<Storage>(std::exchange(array.storage(), std::move(contents)));
  context.retired_luns.at(array.number()).push_back(old);
  for (HostNumber host = 0; host < hosts; ++host) {
    if (!array.diversion(host)) array.divert(host, old);
  }
  return newest_address(context, array.number());
}

std::string newest_address(const Context& context, DiskNumber disk) {
  return address_of(disk, context.retired_luns.at(disk).size());
}

std::unique_ptr<DiskPlaces> make_places(Context& context, HostNumber host, Runtime& runtime,
                                        size_t listed) {
  std::vector<std::unique_ptr<Disk>> disks;
  for (DiskNumber place = 0; place < listed; ++place) {
    Connection& own = runtime.connections()[place];
    const auto& retired = context.retired_luns.at(place);
    const size_t lun = std::ranges::find(retired, own.array().diversion(host)) - retired.begin();
    disks.push_back(std::make_unique<Opening>(own, address_of(place, lun), false, [] {}));
  }
  const auto opener = [](Context* context, HostNumber host, Runtime* runtime, size_t place,
                         std::string address, DiskPlaces::Use use) -> Task<DiskPlaces::Opened> {
    co_return open(*context, host, *runtime, place, address, use);
  };
  const auto knows = [&context, host](const Cluster& cluster) {
    return context.clusters_joined.contains({host, cluster.origin});
  };
  return std::make_unique<DiskPlaces>(
      runtime.scheduler(), std::move(disks),
      DiskPlaces::Host{std::bind_front(opener, &context, host, &runtime), "", knows});
}

}  // namespace tenure::sim
