#include "libvirt/comeback/xml.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <pugixml.hpp>
#include <sstream>

#include "base/labels.h"
#include "libvirt/comeback/metadata.h"

namespace tenure::libvirt {

// libvirt gives every size in KiB.
Result<std::optional<GuestFacts>> facts_in(const std::string& definition, bool always) {
  pugi::xml_document document;
  if (!document.load_string(definition.c_str(), pugi::parse_default | pugi::parse_ws_pcdata_single))
    return failure("libvirt's definition of it is not XML");
  const pugi::xml_node domain = document.child("domain");
  GuestFacts facts{.name = domain.child_value("name"),
                   .kind = "libvirt",
                   .memory_bytes = domain.child("memory").text().as_ullong() * 1024};
  const std::string ours = fmt::format("metadata/*[namespace-uri() = '{}']", kHaNamespace);
  const pugi::xml_node options = domain.select_node(ours.c_str()).node();

  const std::string_view restart = options.attribute("restart").as_string("yes");
  if (restart == "no" && !always) return std::nullopt;
  if (restart != "yes" && !always)
    return failure("restart is {} in its metadata, and must be yes or no", in_quotes(restart));
  const std::string_view priority = options.attribute("priority").as_string("0");
  const auto [end, error] = std::from_chars(priority.begin(), priority.end(), facts.priority);
  if (error != std::errc() || end != priority.end())
    return failure("priority is {} in its metadata, and must be a whole number",
                   in_quotes(priority));
  const Result<std::string> needs = parse_labels(options.attribute("needs").value());
  if (!needs) return failure("needs is wrong in its metadata: {}", needs.error());
  facts.needs = *needs;
  facts.apart = options.attribute("apart").value();
  if (const Result<> named = check_group_name(facts.apart); !named && !facts.apart.empty())
    return failure("apart is wrong in its metadata: {}", named.error());
  return facts;
}

std::string definition_in(const std::filesystem::path& status_file) {
  pugi::xml_document status;
  status.load_file(status_file.c_str());
  std::ostringstream text;
  status.child("domstatus").child("domain").print(text, "", pugi::format_raw);
  return text.str();
}

std::string without_transient_overlays(std::string definition) {
  pugi::xml_document document;
  document.load_string(definition.c_str(), pugi::parse_default | pugi::parse_ws_pcdata);
  const pugi::xpath_node_set disks = document.select_nodes(
      "domain/devices/disk[transient and contains(source/@file, '.TRANSIENT-')]");
  if (disks.empty()) return definition;
  for (const pugi::xpath_node& found : disks) {
    pugi::xml_node disk = found.node();
    const pugi::xml_node base = disk.child("backingStore");
    disk.attribute("type") = base.attribute("type").value();
    disk.child("driver").attribute("type") = base.child("format").attribute("type").value();
    disk.remove_child("source");
    for (const char* const part : {"source", "backingStore"}) disk.append_move(base.child(part));
    disk.remove_child(base);
  }
  std::ostringstream text;
  document.save(text, "", pugi::format_raw | pugi::format_no_declaration);
  return text.str();
}

std::vector<std::string> transient_overlays_of(const std::string& definition) {
  pugi::xml_document document;
  document.load_string(definition.c_str());
  std::vector<std::string> paths;
  for (const auto& base : document.select_nodes("domain/devices/disk[transient]/source/@file")) {
    paths.push_back(fmt::format("{}.TRANSIENT-{}", base.attribute().value(),
                                document.child("domain").child_value("name")));
  }
  return paths;
}

std::string with_images_of(const std::string& live, const std::string& definition) {
  pugi::xml_document running;
  pugi::xml_document document;
  running.load_string(without_transient_overlays(live).c_str());
  document.load_string(definition.c_str(), pugi::parse_default | pugi::parse_ws_pcdata);
  const auto target_of = [](const pugi::xpath_node& disk) {
    return std::string_view(disk.node().child("target").attribute("dev").value());
  };
  constexpr const char* kWritten = "domain/devices/disk[source and not(readonly)]";
  for (const pugi::xpath_node& found : document.select_nodes(kWritten)) {
    for (const pugi::xpath_node& now : running.select_nodes(kWritten)) {
      if (target_of(now) != target_of(found)) continue;
      pugi::xml_node disk = found.node();
      disk.attribute("type") = now.node().attribute("type").value();
      disk.child("driver").attribute("type") = now.node().child("driver").attribute("type").value();
      for (const char* const part : {"source", "backingStore", "auth", "encryption"}) {
        disk.remove_child(part);
        if (const pugi::xml_node image = now.node().child(part)) disk.append_copy(image);
      }
    }
  }
  std::ostringstream text;
  document.save(text, "", pugi::format_raw | pugi::format_no_declaration);
  return text.str();
}

// A copy and an active commit wait for their pivot, which is a call.
DiskActivity read_disk_activity(const std::filesystem::path& status_file) {
  pugi::xml_document status;
  if (!status.load_file(status_file.c_str())) return {.has_unsettled_job = true};
  DiskActivity activity;
  for (const pugi::xpath_node& disk : status.select_nodes("domstatus/domain/devices/disk")) {
    activity.aliases.emplace(disk.node().child("target").attribute("dev").value(),
                             disk.node().child("alias").attribute("name").value());
  }
  activity.has_unsettled_job =
      !status
           .select_nodes(
               "domstatus/blockjobs/blockjob[not("
               "(@type = 'copy' or @type = 'active-commit' or @type = 'backup') and "
               "(@state = 'running' or @state = 'ready'))]")
           .empty();
  return activity;
}

bool has_no_storage(const std::string& device) {
  constexpr auto kKinds = std::to_array<std::string_view>(
      {"channel", "console", "controller", "graphics", "input", "interface", "redirdev", "rng",
       "serial", "vsock", "watchdog"});
  pugi::xml_document document;
  return document.load_string(device.c_str()) &&
         std::ranges::count(kKinds, document.document_element().name()) != 0;
}

std::string target_of_disk(const std::string& device) {
  pugi::xml_document document;
  document.load_string(device.c_str());
  return document.child("disk").child("target").attribute("dev").value();
}

}  // namespace tenure::libvirt
