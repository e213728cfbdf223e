; An installer for one user, which needs no administrator. packaging/pack defines PROCESSOR, VERSION and OUT.
Target ${PROCESSOR}-unicode
Name Keyroute
OutFile "${OUT}"
RequestExecutionLevel user
InstallDir "$LOCALAPPDATA\Programs\Keyroute"
AutoCloseWindow true
!include LogicLib.nsh
!define ENTRY "Software\Microsoft\Windows\CurrentVersion\Uninstall\Keyroute"
!define PROGRAM '"$INSTDIR\keyroute.exe"'

Function .onInit
	MessageBox MB_OKCANCEL "Install Keyroute ${VERSION}? It will start whenever you log in." /SD IDOK IDOK +2
	Abort
FunctionEnd

Section
	SetOutPath $INSTDIR
	; Windows replaces no program that runs.
	${If} ${FileExists} "$INSTDIR\keyroute.exe"
		nsExec::Exec '${PROGRAM} stop'
	${EndIf}
	File keyroute.exe
	File keyroute-restic.exe
	File LICENSES.txt
	WriteUninstaller "$INSTDIR\uninstall.exe"
	CreateShortcut "$SMPROGRAMS\Keyroute.lnk" "$INSTDIR\keyroute.exe" "open --at-login" "" 0 SW_SHOWMINIMIZED
	CreateShortcut "$SMPROGRAMS\Keyroute self-test.lnk" "$SYSDIR\cmd.exe" '/k ${PROGRAM} selftest --sleep'
	WriteRegStr HKCU "${ENTRY}" DisplayName Keyroute
	WriteRegStr HKCU "${ENTRY}" DisplayVersion "${VERSION}"
	WriteRegStr HKCU "${ENTRY}" UninstallString '"$INSTDIR\uninstall.exe"'
	${If} ${Silent}
		nsExec::Exec '${PROGRAM} open --at-login --no-browser'
	${Else}
		nsExec::Exec '${PROGRAM} open --at-login'
	${EndIf}
SectionEnd

; The node's directory stays, as it has the member's keys.
Section Uninstall
	nsExec::Exec '${PROGRAM} stop'
	Delete "$SMSTARTUP\keyroute.cmd"
	Delete "$SMPROGRAMS\keyroute.cmd"
	Delete "$SMPROGRAMS\Keyroute.lnk"
	Delete "$SMPROGRAMS\Keyroute self-test.lnk"
	Delete "$INSTDIR\keyroute.exe"
	Delete "$INSTDIR\keyroute-restic.exe"
	Delete "$INSTDIR\LICENSES.txt"
	Delete "$INSTDIR\uninstall.exe"
	RMDir $INSTDIR
	DeleteRegKey HKCU "${ENTRY}"
SectionEnd
