# `takeover --undo` woke a service whose address was in use
Area: Commands and control

- **Showed.** West took a service over, and renamed it with `export`, `rm` and `import --address`. `takeover --undo` was accepted, and both sites answered at that address.
- **Found by** an independent check of the second site, by a model.
- **Cause.** A taken copy's address is the standby's to give out, and the undo compared only names.
- **Fix.** The archive tells the address of each mark, and the undo is refused while any service has it. The ledger keeps the address from new services while the undo lasts.
- **Test.** `sites::rivals::no_command_gives_out_the_address_*`.
- **Open.** By reading, the address can be asked for between the undo's end and the archive's next report. An archive or control daemon of 0.4 still compares only names.
