#include "ha/starter.h"

#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <fstream>
#include <pugixml.hpp>
#include <sstream>

#include "ha/program.h"
#include "ha/wording.h"
#include "libvirt/comeback/metadata.h"
#include "libvirt/releases.h"
#include "platform/small_files.h"
#include "wire/running_mark.h"

namespace tenure::ha {
namespace {

// For the host itself, and for what each guest needs beyond its own memory.
constexpr uint32_t kPercentKeptBack = 10;

uint64_t less(uint64_t whole, uint64_t part) { return whole - std::min(whole, part); }

uint64_t meminfo_count(std::string_view key) {
  std::ifstream file("/proc/meminfo");
  for (std::string word; file >> word && word != key;) {
  }
  uint64_t count = 0;
  file >> count;
  return count;
}

uint64_t meminfo(std::string_view key) { return meminfo_count(key) << 10; }

// /proc/meminfo has only those of the default size.
uint64_t free_in_huge_pages() {
  const uint64_t usual = meminfo("Hugepagesize:");
  uint64_t bytes = less(meminfo_count("HugePages_Free:"), meminfo_count("HugePages_Rsvd:")) * usual;
  for (const std::filesystem::path& pool : entries_of("/sys/kernel/mm/hugepages")) {
    const std::string name = pool.filename();  // As in hugepages-2048kB.
    const uint64_t size = std::stoull(name.substr(name.find('-') + 1)) << 10;
    if (size != usual)
      bytes += less(count_in(pool / "free_hugepages"), count_in(pool / "resv_hugepages")) * size;
  }
  return bytes;
}

bool uses_huge_pages(const std::string& xml) {
  pugi::xml_document document;
  return document.load_string(xml.c_str()) &&
         !document.select_nodes("domain/memoryBacking/hugepages").empty();
}

bool is_program(const std::filesystem::path& path) {
  return access(path.c_str(), X_OK) == 0 && !is_directory(path);
}

std::optional<std::string> find_virsh() {
  const char* const path = std::getenv("PATH");
  std::istringstream folders(path != nullptr ? path : "/usr/bin");
  for (std::string folder; std::getline(folders, folder, ':');) {
    if (is_program(folder + "/virsh")) return folder + "/virsh";
  }
  return std::nullopt;
}

// libvirtd does not see the environment of virsh. What is no XML is left for it to refuse.
std::string with_rescue(const std::string& xml, uint64_t generation, bool is_at_home) {
  pugi::xml_document document;
  if (!document.load_string(xml.c_str(), pugi::parse_default | pugi::parse_ws_pcdata)) return xml;
  pugi::xml_node domain = document.child("domain");
  pugi::xml_node metadata = domain.child("metadata");
  if (!metadata) metadata = domain.append_child("metadata");
  const std::string uri(libvirt::kRescueNamespace);
  metadata.remove_child(metadata.find_child_by_attribute("xmlns", uri.c_str()));
  pugi::xml_node rescue = metadata.append_child("rescue");
  rescue.append_attribute("xmlns") = uri.c_str();
  rescue.append_attribute("generation") = generation;
  if (is_at_home) rescue.append_attribute("home") = true;
  std::ostringstream text;
  document.save(text, "", pugi::format_raw | pugi::format_no_declaration);
  return text.str();
}

}  // namespace

Starter::Starter(EventLoop& loop, HaConfig config, std::string socket)
    : loop_(loop), config_(std::move(config)), socket_(std::move(socket)) {
  if (const std::optional<std::string> virsh = find_virsh())
    virsh_ = {*virsh, "--quiet", "--connect", config_.libvirt, "create", "/dev/stdin"};
}

Result<> Starter::check() const {
  if (config_.start.empty() && virsh_.empty())
    return failure("no guest could be started: install virsh, or set start under [ha]");
  if (!config_.start.empty() && !is_program(config_.start.front()))
    return failure("ha.start names {}, which is not a program", in_quotes(config_.start.front()));
  return {};
}

const std::vector<std::string>& Starter::command_for(const std::string& kind) const {
  return kind == kLibvirt ? virsh_ : config_.start;
}

// A host that took guests and failed to start them would delay each, and use up its tries.
bool Starter::can_start(const std::string& kind) const {
  if (command_for(kind).empty()) return false;
  if (kind != kLibvirt) return true;
  // This is asked for each of thousands of guests.
  if (const Time now = loop_.scheduler().now(); now >= next_look_) {
    const std::optional<libvirt::Obstacle> obstacle = libvirt::obstacle_to_starts();
    if (obstacle && !is_libvirt_blocked_) {
      loop_.scheduler().log(LogLevel::kWarning, "taking none of libvirt's guests: {}. {}",
                            obstacle->what, obstacle->remedy);
    }
    is_libvirt_blocked_ = obstacle.has_value();
    next_look_ = now + 2s;
  }
  return !is_libvirt_blocked_;
}

uint64_t Starter::most() const {
  const uint64_t whole = config_.memory ? *config_.memory : meminfo("MemTotal:");
  const HaConfig::Reserve reserve =
      config_.reserve.value_or(HaConfig::Reserve{.percent = config_.memory ? 0 : kPercentKeptBack});
  const uint64_t most = less(whole, reserve.bytes + whole / 100 * reserve.percent);
  // The host itself can use no huge page.
  return config_.memory ? most : std::max(most, meminfo("Hugetlb:"));
}

// What is available counts too, since other programs, and guests with no definition, use memory.
uint64_t Starter::room(uint64_t promised, uint64_t unclaimed) const {
  if (config_.memory) return less(most(), promised);
  // Linux counts no huge page as available.
  return std::min(less(most(), promised),
                  less(meminfo("MemAvailable:") + free_in_huge_pages(), unclaimed));
}

// What is available changes all the time, so it is rounded down to a hundredth of the whole.
uint64_t Starter::limit(uint64_t promised) const {
  const uint64_t exact = promised + room(promised, 0);
  return exact >= most() ? most() : exact - exact % (most() / 100 + 1);
}

Task<Result<>> Starter::start(std::string lease, uint64_t generation, Definition definition,
                              bool is_at_home) {
  const GuestFacts& guest = definition.guest;
  const bool is_ordinary =
      guest.kind == kLibvirt ? !uses_huge_pages(definition.body) : guest.has_ordinary_pages;
  if (is_ordinary && !config_.memory && guest.memory_bytes > meminfo("MemAvailable:"))
    co_return failure("there is no room here outside huge pages, which it does not use");
  if (guest.kind == kLibvirt)
    definition.body = with_rescue(definition.body, generation, is_at_home);
  Program program{.words = command_for(guest.kind),
                  .variables = {{"TENURE_SOCKET", socket_},
                                {"TENURE_LEASE", lease},
                                {"TENURE_RESCUE", std::to_string(generation)},
                                {"TENURE_GUEST", guest.name},
                                {"TENURE_KIND", guest.kind}},
                  .input = std::move(definition.body)};
  std::ignore = wire::RunningMark(socket_, generation, O_CREAT);
  co_return co_await run_program(loop_, std::move(program));
}

// virsh succeeds only once QEMU runs.
bool Starter::holds(const GuestFacts& guest, uint64_t generation) const {
  return guest.kind == kLibvirt || wire::RunningMark(socket_, generation).is_raised();
}

}  // namespace tenure::ha
