#include "libvirt/libvirtd.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <map>
#include <regex>
#include <sstream>

#include "base/in_quotes.h"
#include "images/carried_names.h"
#include "images/renames.h"
#include "libvirt/pid_files.h"
#include "platform/small_files.h"
#include "tenure/async_client.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kUndefined = "tenure/undefined";

// The settings that are one number or one string. As in libvirt, the first of a name counts.
std::map<std::string, std::string> read_settings(const fs::path& file) {
  const std::regex setting(R"re(^\s*(\w+)\s*=\s*(?:"([^"]*)"|'([^']*)'|(\d+)))re");
  std::map<std::string, std::string> settings;
  std::ifstream lines(file);
  std::smatch found;
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with('#') || !std::regex_search(line, found, setting)) continue;
    settings.emplace(found[1], found.str(2) + found.str(3) + found.str(4));
  }
  return settings;
}

// libvirt names a guest's PID file as it would write the name in XML.
constexpr std::array<std::pair<std::string_view, std::string_view>, 5> kEntities{
    {{"&", "&amp;"}, {"'", "&apos;"}, {"\"", "&quot;"}, {"<", "&lt;"}, {">", "&gt;"}}};

void replace_all(std::string& text, std::string_view from, std::string_view to) {
  for (size_t at = text.find(from); at != std::string::npos; at = text.find(from, at + to.size()))
    text.replace(at, from.size(), to);
}

std::string unescaped(std::string name) {
  for (size_t i = kEntities.size(); i-- > 0;)
    replace_all(name, kEntities[i].second, kEntities[i].first);
  return name;
}

}  // namespace

std::string contents_of(const fs::path& file) {
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();
  return text.str();
}

Storage Settings::storage_of(const std::string& image) const {
  if (known_storage && known_storage->contains(image)) return known_storage->at(image);
  Storage found =
      tenure::storage_of(image, root, tenure ? tenure->image_disks.names : ImageNames());
  if (known_storage) known_storage->emplace(image, found);
  return found;
}

Result<> Settings::check_name_of(const std::string& image) const {
  if (!tenure || tenure->image_disks.names.empty() || image.empty()) return {};
  const auto rule = noted_rule_for_names(default_socket_path()).value_or(Uncarried::kRefused);
  return check_carried_name(locate(image, root), tenure->image_disks.names, root, rule)
      .map_error([&](const std::string& why) { return in_quotes(image) + ": " + why; });
}

// libvirtd leaves a guest's files behind while it is down, and the number may have been reused. An
// emulator gets "-name guest=NAME,...", with each comma of the name doubled.
bool Libvirtd::Qemu::runs() const {
  std::string wanted = "guest=";
  for (const char letter : guest) wanted.append(letter == ',' ? 2 : 1, letter);
  return has_argument(wanted + ',');
}

bool Libvirtd::Qemu::has_argument(std::string_view start) const {
  std::ifstream words(fs::path("/proc") / std::to_string(pid) / "cmdline");
  for (std::string word; std::getline(words, word, '\0');) {
    if (word.starts_with(start)) return true;
  }
  return false;
}

Libvirtd::Libvirtd() {
  root_ = system_root();
  etc_ = root_ / "etc/libvirt";
  run_ = root_ / "run/libvirt";
}

Result<Config> Libvirtd::tenure_settings() const {
  const fs::path file = root_ / fs::path(TENURE_CONFIG_FILE).relative_path();
  std::error_code missing;
  Result<Config> config = exists(file, missing) ? load_config(file) : Config();
  if (config) std::ignore = undo_renames(default_socket_path(), config->image_disks.names, root_);
  return config;
}

Settings Libvirtd::settings() const {
  auto driver = read_settings(etc_ / "qemu-sanlock.conf");
  driver.emplace("disk_lease_dir", "/var/lib/libvirt/sanlock");
  return {.locking = is_locking(),
          .automatic = driver["auto_disk_leases"] == "1",
          .requires_leases = driver["require_lease_for_disks"] != "0",
          .lease_folder = driver["disk_lease_dir"],
          .tenure = tenure_settings(),
          .root = root_};
}

bool Libvirtd::is_locking() const {
  return read_settings(etc_ / "qemu.conf")["lock_manager"] == "sanlock";
}

bool Libvirtd::is_installed() const { return std::ifstream(etc_ / "qemu.conf").is_open(); }

bool Libvirtd::has_hook() const {
  std::error_code unreadable;
  return fs::exists(hook(), unreadable);
}

std::vector<pid_t> Libvirtd::daemons() const {
  std::vector<pid_t> pids;
  for (const char* const file : {"libvirtd.pid", "virtqemud.pid", "virtstoraged.pid"}) {
    if (pid_t pid = 0; std::ifstream(root_ / "run" / file) >> pid) pids.push_back(pid);
  }
  return pids;
}

bool Libvirtd::lacks_preload() const {
  return std::ranges::any_of(daemons(), [](pid_t pid) {
    const std::string mapped = contents_of(fmt::format("/proc/{}/maps", pid));
    return !mapped.empty() && mapped.find(kPreload) == std::string::npos;
  });
}

std::vector<Libvirtd::Qemu> Libvirtd::pid_files() const {
  std::vector<Qemu> found;
  for (const auto& [stem, pid] : read_pid_files(root_)) found.push_back({unescaped(stem), pid});
  return found;
}

std::vector<Libvirtd::Qemu> Libvirtd::qemus() const {
  std::vector<Qemu> qemus = pid_files();
  std::erase_if(qemus, [](const Qemu& qemu) { return !qemu.runs(); });
  return qemus;
}

// libvirtd adds the line to QEMU's log, which is rotated at 2 MiB, before it calls any hook.
std::string Libvirtd::reason_for_end(const std::string& guest) const {
  constexpr std::string_view kEnded = ": shutting down, reason=";
  std::string reason;
  std::ifstream log(root_ / "var/log/libvirt/qemu" / (guest + ".log"));
  for (std::string line; std::getline(log, line);) {
    if (const size_t at = line.find(kEnded); at != std::string::npos)
      reason = line.substr(at + kEnded.size());
  }
  return reason;
}

std::optional<std::string> Libvirtd::guest_of(pid_t pid) const {
  const std::vector<Qemu> qemus = pid_files();
  const auto found = std::ranges::find(qemus, pid, &Qemu::pid);
  return found != qemus.end() ? std::optional(found->guest) : std::nullopt;
}

std::optional<GuestStatus> Libvirtd::status(const std::string& guest) const {
  return read_guest_status(status_file(guest), pools());
}

std::optional<GuestStatus> Libvirtd::status_of(pid_t pid) const {
  const std::optional<std::string> name = guest_of(pid);
  const std::optional<GuestStatus> guest = name ? status(*name) : std::nullopt;
  return guest && guest->pid == pid ? guest : std::nullopt;
}

std::vector<GuestStatus> Libvirtd::known_guests() const {
  std::vector<GuestStatus> guests;
  for (const fs::path& folder : {run_ / "qemu", etc_ / "qemu", run_ / kUndefined}) {
    for (const fs::path& file : entries_of(folder)) {
      if (file.extension() == ".xml") guests.push_back(read_definition(contents_of(file), pools()));
    }
  }
  return guests;
}

std::vector<Pool> Libvirtd::known_pools() const {
  std::vector<Pool> found;
  for (const fs::path& folder : {pools(), etc_ / "storage"}) {
    for (const fs::path& file : entries_of(folder)) {
      if (file.extension() == ".xml") found.push_back(read_pool(contents_of(file)));
    }
  }
  return found;
}

GuestStatus Libvirtd::definition(const std::string& guest) const {
  return read_definition(contents_of(definition_file(guest)), pools());
}

Result<> Libvirtd::remember_definition(const std::string& guest) const {
  const fs::path definition = definition_file(guest);
  const fs::path copy = run_ / kUndefined / definition.filename();
  std::error_code error;
  if (!exists(definition, error)) return {};
  create_directories(copy.parent_path(), error);
  copy_file(definition, copy, fs::copy_options::overwrite_existing, error);
  return error ? failure("cannot write {}: {}", in_quotes(copy.native()), error.message())
               : Result<>();
}

fs::path Libvirtd::lock_of(const std::string& guest) const {
  return run_ / "tenure" / (guest + ".lock");
}

bool Libvirtd::is_turn_taken(const std::string& guest) const {
  const FileDescriptor lock(open(lock_of(guest).c_str(), O_RDONLY | O_CLOEXEC));
  return lock && flock(lock.get(), LOCK_EX | LOCK_NB) != 0;
}

FileDescriptor Libvirtd::take_turn(const std::string& guest) const { return lock(guest, LOCK_EX); }

FileDescriptor Libvirtd::share_turn(const std::string& guest) const { return lock(guest, LOCK_SH); }

FileDescriptor Libvirtd::lock(const std::string& guest, int how) const {
  const fs::path file = lock_of(guest);
  std::error_code there;
  create_directories(file.parent_path(), there);
  FileDescriptor lock(open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  TEMP_FAILURE_RETRY(flock(lock.get(), how));
  return lock;
}

fs::path Libvirtd::notes(std::string_view kind) const {
  fs::path folder = run_ / "tenure" / kind;
  std::error_code there;
  create_directories(folder, there);
  return folder;
}

fs::path Libvirtd::status_file(const std::string& guest) const {
  return run_ / "qemu" / (guest + ".xml");
}

fs::path Libvirtd::definition_file(const std::string& guest) const {
  return etc_ / "qemu" / (guest + ".xml");
}

fs::path Libvirtd::managed_save(const std::string& guest) const {
  return root_ / "var/lib/libvirt/qemu/save" / (guest + ".save");
}

fs::path Libvirtd::note_of_save(const std::string& guest) const {
  return root_ / "var/lib/tenure/saved-guests" / (guest + ".images");
}

fs::path Libvirtd::vetted_qemu(const std::string& guest) const {
  return run_ / "tenure" / (guest + ".vetted");
}

fs::path Libvirtd::leave_to_restore(const std::string& guest) const {
  return note_of_save(guest).replace_extension(".trusted");
}

}  // namespace tenure::libvirt
