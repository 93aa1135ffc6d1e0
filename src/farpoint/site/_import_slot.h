#include <dlfcn.h>
#include <link.h>
#include <stdint.h>
#include <string.h>

/* The entry through which a library calls an imported function. */
static void **import_slot(void *library, const char *name) {
    struct link_map *map;
    if (dlinfo(library, RTLD_DI_LINKMAP, &map)) return 0;
    uintptr_t tags[DT_NUM] = {0};
    for (const ElfW(Dyn) *entry = map->l_ld; entry->d_tag != DT_NULL; entry++)
        if (entry->d_tag > 0 && entry->d_tag < DT_NUM) tags[entry->d_tag] = entry->d_un.d_val;
    /* Some loaders leave these relative, and some libraries seal their entries. */
    if (tags[DT_PLTREL] != DT_RELA || tags[DT_JMPREL] < map->l_addr || tags[DT_FLAGS] & DF_BIND_NOW)
        return 0;
    const Elf64_Rela *imports = (void *)tags[DT_JMPREL];
    const Elf64_Sym *symbols = (void *)tags[DT_SYMTAB];
    for (size_t i = 0; i < tags[DT_PLTRELSZ] / sizeof *imports; i++)
        if (!strcmp((char *)tags[DT_STRTAB] + symbols[ELF64_R_SYM(imports[i].r_info)].st_name, name))
            return (void **)(map->l_addr + imports[i].r_offset);
    return 0;
}
