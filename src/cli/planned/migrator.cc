#include "cli/planned/migrator.h"

#include <cstring>
#include <future>
#include <regex>
#include <sstream>
#include <thread>

#include "libvirt/comeback/persistent.h"
#include "libvirt/comeback/xml.h"
#include "platform/clock.h"

namespace tenure::cli {
namespace {

constexpr Duration kPatienceWithOthers = 20s;

// A host's name is any text, and must not be able to add to the URI.
std::string for_host(std::string text, std::string_view host) {
  std::string name;
  for (const unsigned char byte : host) {
    const bool is_plain =
        std::isalnum(byte) != 0 || (!name.empty() && std::strchr("-._", byte) != nullptr);
    name += is_plain ? std::string(1, static_cast<char>(byte)) : fmt::format("%{:02X}", byte);
  }
  for (size_t at = 0; (at = text.find(Migrator::kHostMark, at)) != std::string::npos;
       at += name.size())
    text.replace(at, Migrator::kHostMark.size(), name);
  return text;
}

bool says(const Result<std::string>& output, std::string_view word) {
  return output && output->find(word) != std::string::npos;
}

std::set<std::string> words_in(const std::string& text) {
  std::istringstream words(text);
  return {std::istream_iterator<std::string>(words), {}};
}

}  // namespace

// With --p2p, libvirtd sees the migration through. Without it, a virsh that was killed at the
// switch would leave the guest paused at both ends.
Result<> Migrator::migrate(const std::string& uuid, const std::string& host, Duration patience,
                           const std::function<bool()>& is_wanted) const {
  std::vector<std::string> words{"--live", "--p2p", "--auto-converge"};
  // A definition that stayed here would miss the guest's next snapshot.
  if (is_defined(uuid, "")) words.insert(words.end(), {"--persistent", "--undefinesource"});
  // virsh refuses an option that is given twice.
  std::erase_if(words, [&](const auto& word) { return std::ranges::count(options_, word) > 0; });
  words.insert(words.begin(), {"migrate", "--domain", uuid, "--desturi", for_host(uri_, host)});
  for (const std::string& option : options_) words.push_back(for_host(option, host));
  const Time deadline = host_now() + patience;
  auto virsh = std::async(std::launch::async, [&] { return site_.virsh(words, "", patience); });
  while (virsh.wait_for(kLookAtGuestsEvery) == std::future_status::timeout) {
    if (!is_wanted()) call_off(uuid);
  }
  const Result<std::string> moved = virsh.get();
  if (!moved && host_now() >= deadline) call_off(uuid);
  return moved.map([](const auto&) {});
}

// Only for a virsh that has not failed by itself. libvirt refuses a guest's second migration at
// once, so the one that it has is that virsh's.
void Migrator::call_off(const std::string& uuid) const {
  if (job_of(uuid) == "Outgoing migration")
    std::ignore = site_.virsh({"domjobabort", "--domain", uuid});
}

bool Migrator::is_defined(const std::string& uuid, const std::string& uri) const {
  return says(site_.virsh({"list", "--all", "--persistent", "--uuid"}, uri), uuid);
}

Result<> Migrator::move_definition(const std::string& uuid, const std::string& host) const {
  if (!is_defined(uuid, "")) return {};
  const std::string there = for_host(uri_, host);
  if (!is_defined(uuid, there)) {
    const auto own = site_.virsh({"dumpxml", "--inactive", "--security-info", "--domain", uuid});
    const auto live = site_.virsh({"dumpxml", "--domain", uuid}, there);
    if (!own || !live) return failure("{}", own ? live.error() : own.error());
    // The guest may have got a snapshot since.
    const Result<> defined = libvirt::define(libvirt::with_images_of(*live, *own), there);
    if (!defined) return defined;
  }
  return site_.virsh({"undefine", "--keep-nvram", "--keep-tpm", "--domain", uuid})
      .map([](const auto&) {});
}

bool Migrator::runs_on(const std::string& uuid, const std::string& host) const {
  return says(
      site_.virsh({"list", "--state-running", "--uuid"}, for_host(uri_, host), kPatienceWithOthers),
      uuid);
}

Result<std::set<std::string>> Migrator::guests() const {
  if (access(Site::virsh_path().c_str(), X_OK) != 0) return {};
  return site_.virsh({"list", "--uuid"}).map(words_in);
}

Result<std::set<std::string>> Migrator::guests_on(const std::string& host) const {
  for (const Time end = host_now() + kPatienceWithOthers;;
       std::this_thread::sleep_for(kLookAtGuestsEvery)) {
    const auto listed = site_.virsh({"list", "--uuid"}, for_host(uri_, host), kPatienceWithOthers);
    if (listed || host_now() >= end) return listed.map(words_in);
  }
}

Result<GuestFacts> Migrator::facts_of(const std::string& uuid, const std::string& host) const {
  return site_
      .virsh({"dumpxml", "--domain", uuid}, host.empty() ? "" : for_host(uri_, host),
             kPatienceWithOthers)
      .and_then([](const std::string& xml) { return libvirt::facts_in(xml, true); })
      .map([](const std::optional<GuestFacts>& facts) { return *facts; });
}

std::string Migrator::job_of(const std::string& uuid) const {
  const std::string job = site_.virsh({"domjobinfo", "--domain", uuid}).value_or("");
  std::smatch found;
  std::regex_search(job, found, std::regex(R"(Operation: +(\w+( \w+)*))"));
  return found.str(1);
}

std::string Migrator::reason_for_pause(const std::string& uuid) const {
  constexpr std::string_view kPaused = "paused ";
  const std::string state = site_.virsh({"domstate", "--reason", "--domain", uuid}).value_or("");
  if (!state.starts_with(kPaused) || !says(site_.virsh({"domjobinfo", "--domain", uuid}), "None"))
    return "";
  return state.substr(kPaused.size(), state.find('\n') - kPaused.size());
}

}  // namespace tenure::cli
