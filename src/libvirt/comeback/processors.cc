#include "libvirt/comeback/processors.h"

#include <fstream>
#include <pugixml.hpp>
#include <sstream>

#include "libvirt/comeback/metadata.h"

namespace tenure::libvirt {
namespace {

std::filesystem::path note_of(const Libvirtd& libvirtd, const std::string& guest) {
  return libvirtd.notes("processors") / (guest + ".xml");
}

std::string text_of(pugi::xml_node node) {
  std::ostringstream text;
  node.print(text, "", pugi::format_raw);
  return text.str();
}

bool has_mode(pugi::xml_node cpu, std::string_view mode) {
  return cpu.attribute("mode").value() == mode;
}

// Gives `to` the mode and the features of `from`. Its topology and the like stay as they are.
void copy_choice(pugi::xml_node from, pugi::xml_node to) {
  to.remove_attributes();
  for (const char* const name : {"mode", "check"}) to.append_copy(from.attribute(name));
  while (to.remove_child("model") || to.remove_child("vendor") || to.remove_child("feature"))
    continue;
  // In the metadata, libvirt gives each element a prefix.
  for (const pugi::xpath_node& found : from.select_nodes("*[local-name() = 'feature']"))
    to.append_copy(found.node()).set_name("feature");
}

std::string choice_in(pugi::xml_node cpu) {
  pugi::xml_document choice;
  copy_choice(cpu, choice.append_child("cpu"));
  return text_of(choice);
}

}  // namespace

void note_processor(const Libvirtd& libvirtd, const std::string& guest,
                    const std::string& definition) {
  pugi::xml_document document;
  document.load_string(definition.c_str());
  std::ofstream(note_of(libvirtd, guest)) << choice_in(document.child("domain").child("cpu"));
}

Rebootable with_processor_as_asked(const Libvirtd& libvirtd, const GuestStatus& guest,
                                   std::string definition) {
  pugi::xml_document document;
  document.load_string(definition.c_str(), pugi::parse_default | pugi::parse_ws_pcdata);
  const pugi::xml_node cpu = document.child("domain").child("cpu");
  if (!has_mode(cpu, "custom")) return {std::move(definition)};
  const std::string ours =
      fmt::format("domain/metadata/*[namespace-uri() = '{}']", kProcessorNamespace);
  const pugi::xml_node tag = document.select_node(ours.c_str()).node();

  // A guest that comes with its memory is given the exact model, so its note says nothing. One that
  // was adopted has no note, and only its persistent definition can tell.
  const Libvirtd::Qemu qemu{guest.name, guest.pid};
  const bool has_booted = !qemu.has_argument("-incoming") && !qemu.has_argument("-loadvm");
  pugi::xml_document file;
  pugi::xml_node asked = tag;
  if (has_booted && file.load_file(note_of(libvirtd, guest.name).c_str())) {
    asked = file.child("cpu");
  } else if (!tag && file.load_file(libvirtd.definition_file(guest.name).c_str())) {
    asked = file.child("domain").child("cpu");
  }
  const bool is_host_model = has_mode(asked, "host-model");
  // A tag can be left over from a copy of another guest's XML.
  const bool needs_tag = tag ? choice_in(tag) != choice_in(asked) : is_host_model;
  const std::string new_tag = needs_tag ? choice_in(asked) : "";
  if (!is_host_model) return {std::move(definition), new_tag};
  copy_choice(asked, cpu);
  tag.parent().remove_child(tag);
  return {text_of(document), new_tag};
}

}  // namespace tenure::libvirt
