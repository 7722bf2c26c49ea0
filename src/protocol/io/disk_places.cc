#include "protocol/io/disk_places.h"

#include "protocol/layout/notices.h"

namespace tenure {
namespace {

constexpr Duration kPatience = 2s;
constexpr Duration kLookEvery = 2ms;
// Once a majority has answered. One of the others may be all that knows of the last change.
constexpr Duration kPatienceWithTheRest = 100ms;

// Unlike RawDisk it never aborts, as the host's own requests may be on that connection.
Task<Result<Buffer>> read_once(Scheduler& scheduler, Disk& disk, Range range,
                               std::shared_ptr<bool> is_asked) {
  if (std::exchange(*is_asked, true)) co_return failure("it does not answer");
  auto read = await_callback<Result<Buffer>>(scheduler, [&](auto done) {
    disk.read(range.first, range.count, [is_asked, done](Result<Buffer> data) {
      *is_asked = false;
      done(std::move(data));
    });
  });
  const auto data = co_await with_deadline(scheduler, scheduler.now() + kPatience, std::move(read));
  co_return data.value_or(failure("it does not answer"));
}

}  // namespace

DiskPlaces::DiskPlaces(Scheduler& scheduler, std::vector<std::unique_ptr<Disk>> listed, Host host)
    : scheduler_(scheduler), host_(std::move(host)) {
  listed.resize(kMaxDisks);
  for (std::unique_ptr<Disk>& disk : listed)
    places_.emplace_back(scheduler).disk.move_to(std::move(disk));
}

std::vector<Disk*> DiskPlaces::pointers() {
  std::vector<Disk*> disks;
  for (size_t place = 0; place < kMaxDisks; ++place) {
    while (!places_[place].disk.is_vacant() && disks.size() <= place)
      disks.push_back(&places_[disks.size()].disk);
  }
  return disks;
}

std::vector<std::string> DiskPlaces::addresses() {
  std::vector<std::string> addresses;
  for (const Disk* disk : pointers()) addresses.push_back(disk->address());
  return addresses;
}

std::string DiskPlaces::spell(std::string address) const {
  constexpr std::string_view kName = "{name}";
  const size_t at = address.find(kName);
  return at == std::string::npos ? address : address.replace(at, kName.size(), host_.name);
}

Task<DiskPlaces::Opened> DiskPlaces::open(size_t place, std::string address) {
  if (address.size() > AddressBook::kLongestAddress)
    co_return failure("an address has at most {} bytes", AddressBook::kLongestAddress);
  Opened opened = co_await host_.open(place, spell(address), Use::kLook);
  if (!opened) co_return opened;
  auto disk = std::make_unique<MovableDisk>(scheduler_, address);
  disk->move_to(std::move(*opened));
  co_return disk;
}

void DiskPlaces::vacate(size_t place) {
  if (places_.at(place).disk.is_vacant()) return;
  places_[place].disk.move_to(nullptr);
  host_.moved(place);
}

void DiskPlaces::Survey::add(const Sight& sight) {
  if (sight.label.cluster.origin != origin) return;
  if (latest.disks == 0 || sight.label.cluster.follows(latest)) latest = sight.label.cluster;
  book.absorb(*sight.book, origin);
  if (sight.step.follows(step)) step = sight.step;
  places = step.places.any() ? step.places : places | first_places(sight.label.cluster.disks);
  for (size_t place = 0; place < kMaxDisks; ++place)
    copies[place] = std::max(copies[place], sight.copies[place]);
}

bool DiskPlaces::Survey::is_newest(const Label& label, size_t place) const {
  return label.cluster.origin == origin && label.place == place && label.copy >= copies[place];
}

Task<Result<DiskPlaces::Sight>> DiskPlaces::look_at(Disk& disk, std::shared_ptr<bool> is_asked) {
  for (const Time end = scheduler_.now() + kPatience; disk.connection() == 0;) {
    if (scheduler_.now() >= end) co_return failure("{}", disk.connection_error());
    co_await scheduler_.sleep(kLookEvery);
  }
  if (disk.size() < Layout::kHeaders.end()) co_return failure("it is too small");
  const Result<Buffer> headers = co_await read_once(scheduler_, disk, Layout::kHeaders, is_asked);
  if (!headers) co_return tl::unexpected(headers.error());
  Sight sight{decode_headers(**headers)};
  const Cluster& cluster = sight.label.cluster;
  if (sight.label.kind != Label::Kind::kTenure) co_return failure("it has no header of Tenure's");
  if (disk.size() < cluster.layout.sectors()) co_return failure("it is smaller than its format");
  if (sight.label.was_copied_to(disk.wwid())) co_return failure("it is a snapshot or a clone");

  const SectorNo address = cluster.layout.marks();
  const Result<Buffer> marks = co_await read_once(scheduler_, disk, {address}, is_asked);
  if (!marks) co_return tl::unexpected(marks.error());
  const SectorView sector = sector_at(**marks, 0);
  const Marks seen = is_intact(sector, cluster.id, address) ? decode_marks(sector) : Marks();
  sight.copies = seen.copies;
  sight.step = seen.step.follows(sight.label.step) ? seen.step : sight.label.step;
  const Result<Buffer> book = co_await read_once(scheduler_, disk, Layout::kAddresses, is_asked);
  co_return book.map([&](const Buffer& sectors) {
    sight.book = sectors;
    return sight;
  });
}

Task<DiskPlaces::Sights> DiskPlaces::look_at_own(std::optional<ClusterId> origin) {
  Sights sights;
  size_t asked = 0;
  size_t pending = 0;
  Signal changed(scheduler_);
  const auto look = [&](size_t place) -> Task<> {
    Result<Sight> sight = co_await look_at(places_[place].disk, places_[place].is_asked);
    if (sight && sight->label.place == place) sights[place] = std::move(*sight);
    --pending;
    changed.notify();
  };
  Tasks looking;
  for (size_t place = 0; place < kMaxDisks; ++place) {
    // A host that has found its cluster has had time to connect.
    if (places_[place].disk.is_vacant() || (origin && places_[place].disk.connection() == 0))
      continue;
    ++asked, ++pending;
    looking.spawn(look(place));
  }
  const auto seen = [&] { return std::ranges::count_if(sights, &std::optional<Sight>::has_value); };
  co_await changed.until(
      [&] { return pending == 0 || std::cmp_greater_equal(seen(), majority_of(asked)); });
  co_await changed.until([&] { return pending == 0; }, scheduler_.now() + kPatienceWithTheRest);
  co_return sights;
}

// A LUN that has left this cluster may since have been given to another. If one such disk could
// lead the host to the rest of that cluster, it would guard the same images with other leases.
std::optional<ClusterId> DiskPlaces::origin_of(const Sights& sights) {
  const size_t listed = std::ranges::count_if(places_, [](auto& p) { return !p.disk.is_vacant(); });
  std::optional<ClusterId> known;
  for (const std::optional<Sight>& sight : sights) {
    if (!sight) continue;
    const Cluster& cluster = sight->label.cluster;
    const size_t alike = std::ranges::count_if(sights, [&](const std::optional<Sight>& other) {
      return other && other->label.cluster.origin == cluster.origin;
    });
    if (alike >= majority_of(listed)) return cluster.origin;
    if (host_.knows(cluster) || !scheduler_.defends("one-disk-leads-to-no-strange-cluster"))
      known = cluster.origin;
  }
  return known;
}

Task<Result<DiskPlaces::Sight>> DiskPlaces::visit(size_t place, std::string address) {
  const Opened disk = co_await open(place, std::move(address));
  if (!disk) co_return tl::unexpected(disk.error());
  co_return co_await look_at(**disk, std::make_shared<bool>());
}

Task<DiskSet> DiskPlaces::follow(std::optional<ClusterId> origin) {
  const Sights own = co_await look_at_own(origin);
  if (!origin) origin = origin_of(own);
  if (!origin) co_return DiskSet();
  Survey survey{*origin};
  for (const std::optional<Sight>& sight : own) {
    if (sight) survey.add(*sight);
  }
  // A host may have an address of its own for the newest disk.
  const auto may_have_moved = [&](size_t place) {
    const std::string& address = survey.book.disks[place].address;
    return survey.places[place] && !address.empty() && !is_at(place, address) &&
           !(own[place] && survey.is_newest(own[place]->label, place));
  };

  // A disk that has been replaced in its turn still tells where the next ones are.
  std::map<std::pair<size_t, std::string>, Result<Sight>> visits;
  for (size_t place = 0; place < kMaxDisks;) {
    const std::pair where(place, survey.book.disks[place].address);
    if (!may_have_moved(place++) || visits.contains(where)) continue;
    const Result<Sight> sight = co_await visit(where.first, where.second);
    if (sight) survey.add(*sight);
    visits.emplace(where, sight);
    place = 0;
  }

  for (size_t place = 0; place < kMaxDisks; ++place) {
    const std::string& address = survey.book.disks[place].address;
    Result<> moved;
    if (may_have_moved(place)) moved = co_await move(place, survey, visits.at({place, address}));
    const std::string trouble =
        moved ? ""
              : fmt::format("it has moved to {}, which this host cannot use: {}", spell(address),
                            moved.error());
    if (std::exchange(places_[place].trouble, trouble) != trouble && !moved)
      scheduler_.log(LogLevel::kWarning, "disk {}: {}", place, trouble);
  }
  co_return survey.step.places;
}

Task<Result<>> DiskPlaces::move(size_t place, const Survey& survey, const Result<Sight>& there) {
  if (!there) co_return tl::unexpected(there.error());
  if (!survey.is_newest(there->label, place) && scheduler_.defends("a-move-checks-the-header"))
    co_return failure("here that address leads to another disk");
  // A maintenance may have moved the cluster to copies of its LUNs.
  if (survey.latest.follows(there->label.cluster) && scheduler_.defends("no-move-to-the-past"))
    co_return failure("the disk there is from before the last maintenance");
  const std::string address = spell(survey.book.disks[place].address);
  Opened disk = co_await host_.open(place, address, Use::kOwn);
  if (!disk) co_return tl::unexpected(disk.error());
  scheduler_.reached("places: followed a disk to its new address");
  scheduler_.log(LogLevel::kInfo, "disk {} has moved to {}", place, address);
  places_[place].disk.move_to(std::move(*disk));
  host_.moved(place);
  co_return {};
}

}  // namespace tenure
