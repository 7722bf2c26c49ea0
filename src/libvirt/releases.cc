#include "libvirt/releases.h"

#include <fmt/format.h>
#include <glob.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <pugixml.hpp>
#include <sstream>

#include "base/in_quotes.h"
#include "base/release.h"
#include "libvirt/libvirtd.h"
#include "platform/small_files.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

// Those of Debian 12 and 13, on which scripts/test-libvirt passes. The first is the oldest that can
// qualify.
constexpr std::array<std::string_view, 2> kTested{"9.0.0", "11.3.0"};
constexpr std::string_view kLibrary = "/libvirt.so.0.";

// Release 11.3.0 is libvirt.so.0.11003.0.
std::optional<Build> build_at(const std::string& library) {
  const size_t at = library.find(kLibrary);
  if (at == std::string::npos) return std::nullopt;
  std::istringstream numbers(library.substr(at + kLibrary.size()));
  unsigned series = 0;
  unsigned micro = 0;
  (numbers >> series).ignore() >> micro;
  return Build{fmt::format("{}.{}.{}", series / 1000, series % 1000, micro), library};
}

// The path of a file that has been replaced ends in " (deleted)", so it matches no record.
std::optional<Build> build_in(pid_t process) {
  std::ifstream maps(fmt::format("/proc/{}/maps", process));
  for (std::string line; std::getline(maps, line);) {
    if (line.find(kLibrary) != std::string::npos) return build_at(line.substr(line.find('/')));
  }
  return std::nullopt;
}

Standing by_release(const std::string& release) {
  const bool is_too_old = strverscmp(release.c_str(), std::string(kTested[0]).c_str()) < 0;
  if (is_too_old) return {release, std::string(Standing::kTooOld)};
  const bool is_tested = std::ranges::count(kTested, release) != 0;
  return {release, std::string(is_tested ? Standing::kQualified : Standing::kUntried)};
}

std::optional<Standing> read_standing(const fs::path& file) {
  Standing standing;
  std::ifstream lines(file);
  if (!std::getline(lines, standing.release) || !std::getline(lines, standing.verdict)) return {};
  for (std::string line; std::getline(lines, line);) standing.refused.push_back(line);
  return standing;
}

fs::path note_of(pid_t daemon) {
  return Libvirtd().root() / fmt::format("run/libvirt/tenure-{}.standing", daemon);
}

// With no note, it lacks this release's preloaded library, which alone can guard an untested one.
std::optional<Standing> standing_of(pid_t daemon) {
  if (auto noted = read_standing(note_of(daemon))) return noted;
  const std::optional<Build> build = build_in(daemon);
  return build ? std::optional(by_release(build->release)) : std::nullopt;
}

std::optional<Obstacle> obstacle_in(const std::optional<Standing>& standing) {
  if (!standing || standing->verdict == Standing::kQualified) return std::nullopt;
  const auto obstacle = [&](const std::string& why, const char* remedy) {
    return Obstacle{fmt::format("libvirt {} {}, so no guest starts or arrives, and no image is "
                                "changed. Guests that run stay protected",
                                standing->release, why),
                    remedy};
  };
  if (standing->verdict == Standing::kTooOld)
    return obstacle(fmt::format("is older than {}", kTested[0]), "Upgrade libvirt");
  if (standing->verdict == Standing::kUntried)
    return obstacle("is not qualified", "Run tenure libvirt qualify, and restart libvirtd");
  return obstacle(fmt::format("failed to qualify ({})", standing->verdict),
                  "Install another libvirt or a newer tenure-libvirt, and restart libvirtd");
}

std::vector<pid_t> running_daemons() {
  std::vector<pid_t> daemons = Libvirtd().daemons();
  std::erase_if(daemons, [](pid_t daemon) { return kill(daemon, 0) != 0 && errno == ESRCH; });
  return daemons;
}

}  // namespace

fs::path Build::record() const {
  uint64_t hash = XXH3_64bits(this_release().data(), sizeof(ReleaseNumber));
  const fs::path modules = library.parent_path() / "libvirt";
  for (const fs::path& file : {library, modules / "connection-driver/libvirt_driver_qemu.so",
                               modules / "connection-driver/libvirt_driver_storage.so",
                               modules / "lock-driver/sanlock.so"}) {
    const std::string bytes = contents_of(file);
    hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), hash);
  }
  return Libvirtd().root() / fmt::format("var/lib/tenure/libvirt/{}-{:016x}", release, hash);
}

Standing Build::standing() const { return read_standing(record()).value_or(by_release(release)); }

std::optional<Build> installed_build() {
  glob_t found{};
  const fs::path pattern = Libvirtd().root() / "usr/{lib64,lib/*-linux-*,lib}/libvirt.so.0";
  std::error_code dangles;
  const bool is_there = glob(pattern.c_str(), GLOB_BRACE, nullptr, &found) == 0;
  const std::string library = is_there ? fs::canonical(found.gl_pathv[0], dangles) : "";
  globfree(&found);
  return build_at(library);
}

Result<std::string> note_standing(pid_t daemon) {
  const std::optional<Build> build = build_in(daemon);
  if (!build) return failure("process {} runs no libvirt", daemon);
  Standing standing = build->standing();
  if (!Libvirtd().is_locking()) standing.refused.clear();
  std::string text = standing.release + '\n' + standing.verdict + '\n';
  for (const std::string& name : standing.refused) text += name + '\n';

  const fs::path note = note_of(daemon);
  std::error_code ignored;
  umask(S_IWGRP | S_IWOTH);
  create_directories(note.parent_path(), ignored);
  const std::vector<pid_t> running = running_daemons();
  for (const fs::path& file : entries_of(note.parent_path())) {
    if (file.extension() == note.extension() && std::ranges::count(running, file, note_of) == 0)
      fs::remove(file, ignored);
  }
  if (std::ofstream(note) << text << std::flush) return text;
  return failure("cannot write {}", in_quotes(note.native()));
}

std::optional<Obstacle> obstacle_to_starts() {
  const Libvirtd libvirtd;
  // Only root may read whether it is on. Others go by whether tenure-libvirt is installed.
  if (!(libvirtd.is_installed() ? libvirtd.is_locking() : libvirtd.has_hook())) return std::nullopt;
  Obstacle unguarded{std::string(kUnguarded), std::string(kHowToGuard)};
  if (libvirtd.lacks_preload()) return unguarded;
  const std::vector<pid_t> daemons = running_daemons();
  for (const pid_t daemon : daemons) {
    const std::optional<Standing> standing = standing_of(daemon);
    if (!standing && !libvirtd.is_installed()) return unguarded;
    if (auto obstacle = obstacle_in(standing)) return obstacle;
  }
  // libvirtd ends when it is idle, and its socket starts it again.
  const std::optional<Build> next = daemons.empty() ? installed_build() : std::nullopt;
  return next ? obstacle_in(next->standing()) : std::nullopt;
}

std::vector<std::string> refused_by_name() {
  for (const pid_t daemon : running_daemons()) {
    if (auto noted = read_standing(note_of(daemon))) return std::move(noted->refused);
  }
  return {};
}

Result<> check_release(pid_t daemon) {
  const std::optional<Obstacle> obstacle = obstacle_in(standing_of(daemon));
  if (!obstacle || !Libvirtd().is_locking()) return {};
  return failure("{}. {}", obstacle->what, obstacle->remedy);
}

Result<> check_known(const std::string& xml) {
  pugi::xml_document document;
  document.load_string(xml.c_str());
  document.child("domain").remove_child("metadata");
  for (const std::string& name : refused_by_name()) {
    if (name.starts_with("//") && document.select_node(name.c_str()))
      return failure("the XML has {}, which names a file that no guard knows of", name);
  }
  return {};
}

}  // namespace tenure::libvirt
