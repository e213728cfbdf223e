package notice

import (
	"context"

	"keyroute.example/keyroute/internal/status"
)

// The script is always the same, and puts the words from its environment into text nodes. Windows shows a notice only
// from a program that has an entry in the Start menu, so it goes under PowerShell's.
const script = `$ErrorActionPreference = 'Stop'; ` +
	`$manager = [Windows.UI.Notifications.ToastNotificationManager, Windows.UI.Notifications, ` +
	`ContentType = WindowsRuntime]; ` +
	`$xml = $manager::GetTemplateContent([Windows.UI.Notifications.ToastTemplateType]::ToastText02); ` +
	`$lines = @($xml.GetElementsByTagName('text')); ` +
	`[void]$lines[0].AppendChild($xml.CreateTextNode('Keyroute: ' + $env:KEYROUTE_NOTICE_TITLE)); ` +
	`[void]$lines[1].AppendChild($xml.CreateTextNode($env:KEYROUTE_NOTICE_TEXT)); ` +
	`$manager::CreateToastNotifier('{1AC14E77-02E7-4E5D-B744-2EB1AE5198B7}\WindowsPowerShell\v1.0\powershell.exe')` +
	`.Show([Windows.UI.Notifications.ToastNotification]::new($xml))`

func showOnDesktop(ctx context.Context, need status.Need) error {
	return run(ctx, []string{"powershell.exe", "-NoProfile", "-NonInteractive", "-Command", script}, need, "")
}
